# Calls that moved far more than they needed

A service's author found four. `farheap-bench service-calls` measures each, and [performance.md](figures/main-job.md#calls-that-move-little) has the figures. Each change was measured by itself, in its own part of that.

## A list under a key

An append of 4 B to a remote value moved all of the value, both ways.

| Option | Verdict |
|---|---|
| An append record that servers apply | Not built. Repair, disks and replays all rely on a write being the whole value. |
| Keys of (key, number) in an `OrderedMap` | Not built. It stores the key with each element, and needs the list's length from somewhere. |
| Buffers of appends that are merged later | Not built. It alone spares a cold key its miss, but it needs memory outside the budget, credit in advance, and a merge in every read. |
| A head with a short tail, and chunks that never change | Chosen. The head is the list's lock and its commit, so a call is atomic with no journal. |

A posting sends 11 B to the two copies together. An index takes 5.1 times RAM's time by documents, and 8.0 times by single postings. Where the heads do not fit the budget, that is 3.7 and 14 times:
a lone `push_back` waits for its miss. Only a tail of 512 B was tried.

## A cache's old values

The policy needs an entry's header and size. Storing the value apart would add a round trip to each cold `get`, and would send each overwrite at once, to keep the two in order. So the format stays, and
the slice agent gives the header and size. The entry is then replaced or erased blindly, under a pin that only holds its place, and that can be given up with nothing changed.

The first guess for where this pays was 8 KiB. At 10 KB it fetched a hundredth of the bytes, but every call was about 30% slower than in 0.4.0 (`contains` 30 µs against 23), since a question goes by a stream and a fetch by a datagram.
At 100 KB it is about twice as fast. So it starts at 16 KiB, which lies between the two and was not measured itself. A question has no second copy to turn to, so after 5 ms the entry is fetched, and all failures stay those of a miss.

## A loop beside flushes

A page was trusted only while the container had saved nothing since. But only a resident object can change, and it must leave before the page's value is wanted. So `Departures` records which keys leave, in 8,192 slots, while a loop or
a cache wants to know. The cache uses the same test for its answers.

The first version still made 8,951 fetches for 20,000 entries of which 100 kept changing: each stale key fetched the next 64 ahead, stale or not. Those are now tested too.
A loop that dwells on a page while many thousands of its container's keys are evicted fills the slots, and fetches as before.

## A vector's chunks

The size is a template argument, and so a part of the root's type. That needs no new header, and an old release refuses the root. Iterators and stand-ins do not depend on it: a line stays 4 KiB for its version, and is
not copied if it spans chunks. Making lines follow the chunk would speed `[]` in order on small chunks, which are not meant for that.

## A sort beside lookups

A p99 of 748 µs was reported. Back-to-back lookups beside a sort have 39 to 47 µs, in 0.4.0 too, on two cores or four. So the benchmark does not yet show the problem, and nothing was changed. It has no updates, no open-loop arrivals and no memory cap.
