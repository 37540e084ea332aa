# Following pointers

## The problem

Seven plain threads that read records of four linked `Ptr`s paid four round trips for each record that missed. They made 1.2 M accesses a second. The stream detector needs three
accesses and the neighbourhoods four misses, and a record is over by then. A trial had shown 3.0 M/s if the first miss asked for all four, and 4.6 if they came in one reply.

Unless it says otherwise, a figure is from `farheap-bench chase` with a cap of 96 to 256 MiB, on 16 vCPUs of a Zen 5 whose other 16 were compiling. Small gains were measured by
switching at random every 2 ms within one run. Switches that did nothing showed up to 1%.

## Putting neighbours in one shard

| Option | Verdict |
|---|---|
| Hash an ID without its low bits | Not built. Every server and program must know of it, so 0.4.0 would be refused. Each hit pays a branch, and equal top bits crowd a server's index. |
| An ID is a serial number and a nonce that puts it in the wanted shard | Not built. It spends 256 IDs on each object, so 2⁴⁸ last 30 hours at 10 M a second. The collector's bitmap would take a word for each object. |
| Use each page of 1,024 IDs in the order of their shards | Chosen. IDs stay dense, nothing stored changes, and old heaps' new objects gain too. |

The price is that the next object is about 64 hashes away, and an object's place in the order takes 1,024. A page of 1,024 is also exactly the 16 blocks that 0.4.0's neighbourhoods remember, which
should still serve its walks. That was not timed. A larger page would split fewer records than three in 16, but fill shards less evenly.

Shards are dealt to servers in turn, so a split record nearly always took two requests: 1.15 for each miss. The order now takes every eighth shard in a row. Packets for each access fell from 0.177 to 0.153, in separate runs.

We first meant to record which ranges of IDs have which order. But 0.4.0 may write between two owners, and the record's shard may be lost. Watching in both orders needs no record.
It doubled the blocks that random accesses fetch by chance, which an old test caught, so the new order starts more warily. That test then still failed once in 100, as IDs now vary with
the heap. So a fetched block raises the misses that the next needs at once, by three, and no longer by one after it has gone unused.

## How many to fetch

An aligned group of fixed size had cost 40% when nodes were made apart, and records are not aligned. So a thread counts, for each distance up to 16, how often it uses that neighbour after a miss.
That needs no trial fetches, and finds the direction too: a chain is mostly made from its end.

| Change | Gain by itself |
|---|---|
| Neighbours, from one shard | 1.1 to 1.2 M/s without, and 2.7 with |
| Watching only one stretch of misses in eight, while they are scattered | 2.99 to 3.24, and 3.16 to 3.40 M/s |
| Neighbours are admitted as the miss is | Waits after a record's first node fell from 2.6 to 0.6% of records, and all waits by 5%. The rate's change was under the noise of separate runs. |
| With nodes made apart: the old watch, and the new | 1.07 and 1.08 M/s |

## Where the time goes

Mean µs for each query, by the TSC, before the last two changes. The wait includes the 10 µs that are injected, except for the lone miss.

| | Requests | Own work | Claim and seal | Send | Wait | Receive | Install and resume |
|---|---|---|---|---|---|---|---|
| `chase`, 27% misses | 1.35 | 9.4 | 1.1 | 5.5 | 21.0 | 1.6 | 1.3 |
| `plain-threads`, 23% | 2.48 | 4.1 | 1.4 | 10.1 | 14.7 | 2.8 | 1.9 |
| `lone-miss` | 1 | 0.4 | 0.4 | 3.7 | 5.4 | 1.0 | 0.5 |

So the kernel and the wire take four fifths of a batch, and all of the library's code in a lone miss takes 1.3 µs.

| Tried | Result | |
|---|---|---|
| Choosing a batch's copies, so that it takes fewer requests (ee75eaf6) | 0.6 to 1.2%. Arithmetic had promised 4, less the choosing. | Removed in 48143a78 |
| Threads that have just begun to wait send another's later requests (e14b924d) | 0.7 to 2.5%. The link and its socket must cross to another core and back, and a helper may stall. | The same |
| Eight bare polls for each round of the scheduler | A lone miss: 11.26 to 11.03 µs | Kept |
| An idle worker looks for reads eight times in a row | 11.23 to 11.08, where idle switches showed 0.1 | Not adopted, [again](miss-latency.md#a-lone-miss) |

A lone miss's median runs from 9.6 to 12.6 µs between runs of one binary, and from 9.2 to 12.1 with 0.4.0, probably with the host's placing of the cores. So a few runs cannot compare two versions.

## On an idle machine

Full size, 32 vCPUs, three runs of each version in turn, of 3 to 7 s. Version 0.4.0 was given the scenario.

| | 0.4.0 | After |
|---|---|---|
| `chase` flat out, M/s | 1.07, 1.07, 1.08 | 3.58, 3.45, 3.37 |
| At 3 M/s: p99 in µs (bad seconds of 7) | | 198 (3), 197 (2), 335 (7) |
| `plain-threads` flat out, M/s | 3.13, 2.89, 2.74 | 3.00, 3.09, 2.96 |
| At 3 M/s | | Overloaded |
| `lone-miss`, median of 15 medians (range), µs | 12.2 (10.6 to 17.4) | 12.6 (10.9 to 13.0) |
| Its bare round trips, likewise | 7.2 | 8.9 |

**Neither target of 3 M/s is met.** `chase` keeps its threads 85% busy there, and its miss ratio was still falling, at 22.7%. Untried: loading a resident record's neighbours into the CPU's cache
at its first hit, and an eighth query thread.

## Wrong guesses

- **That the watch is cheap.** It had been, since it ended 64 accesses after a miss. At one miss in 16 it never ends.
- **That objects which come and go together stay together.** Ghosts are displaced at random, and admission rounds by each key's hash.
- **That every miss should bring neighbours.** One on a neighbour whose reply was still to come fetched the next record. A test that counts fetches failed now and then, and showed it.
- **That a batch's serial sends were there to be won.** They are 10 µs of 35, and two designs won about 1 µs between them.

## Tests that count fetches

A second, model-run reading found that `MadeTogetherTest` still depended on chance. Its assertions are unchanged.

| Cause | Now |
|---|---|
| The watch in the wrong order now and then fetches a block, whose objects depend on the heap's ID. The measured object was already there in 3 heaps of 371. | The measured records lie beyond the reach of any such guess. |
| A reply that came between a miss and its guess still brought the next record. | Any slot in the index stops the guess. A pause point forces that. |
| A thread keeps its habits from one heap or stride to the next. | Each case has a new thread. |

A model of the watch ran `RandomAccessesFetchLittleElse` for 100,000 heap IDs, and always fetched under 1,030 objects, against a limit of 1,050. Passing that takes a third block, and a second came in 0.4% of them.
