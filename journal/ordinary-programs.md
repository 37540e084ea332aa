# Where ordinary programs were slow

`farheap-bench features` times one operation at a time, on data that its own set-up has just made. Short
programs, written as a newcomer would from the guide, found gaps that it hid. They were not kept.
`features` now has a row for each of the first three below.

Times are nanoseconds an operation, from one run each on one thread, with a budget of 64 MiB and three servers
on loopback. The 16 cores (AMD EPYC, Zen 5, in a shared virtual machine) ran nothing else. "Before" is the
library of cd028a6, and "after" that of c100785.

| Program | Before | After | Requests an operation |
|---|---|---|---|
| Count a million words, 22% of them new, all resident | 2,157 | 161 | 0.22, 0 |
| `insert` five times the budget | 9,530 | 757 | 1, 0.006 |
| `get_or_compute` of new keys | 11,007 | 1,212 | 1, 0 |
| Append to 4 MB of posting lists | 7,047 | 596 | 0.25, 0 |
| Append 40 B to one string, up to 800 kB | 110,122 | 9,166 | 0, 0 |
| Walk a list of `Ptr`s, 57% remote | 5,818 | 394 | 0.57, 0.02 |
| Free such a list of `UniqueField`s | 5,882 | 544 | 0.60, 0.03 |
| Sum a remote tree depth first | 8,900 | 851 | 1, 0.08 |
| The same, breadth first | 8,951 | 3,570 | 0.96, 0.38, but twice the objects |
| Iterate a remote map, and update each entry | 3,455 | 801 | 0.32, 0.02 |
| `remove_if` on a remote `List` | 7,336 | 859 | 0.98, 0.04 |
| Read `Ptr`s at random | 6,191 | 5,431 | 0.57, 0.57 |
| The same, in groups of five that were made together | 5,990 | 5,305 | 0.57, 0.57 |

The last two are controls, where guessing could only waste.

## A new key cost a round trip

The runtime indexes resident objects only, so a key that is not resident might be remote. A word count spent
nine tenths of its time hearing "no".

| Option | Why not |
|---|---|
| A filter of the keys that were ever saved | A resident map that is flushed would pay for it, in memory and on each save. |
| A filter for each container, which grows | A Bloom filter grows only by levels, and each level is a cache miss and more false hits. |
| Nothing while no object has left, and then one filter of evicted keys for the runtime | Chosen (7af33ff). |

It works only for a container that this owner saw empty. After a reopening a new key costs a round trip again,
since the keys could be learnt only by a scan.

**A wrong guess:** that the main job would never get a filter, because it loads with `put`. But a `put` with no
credit looks its key up, and 64 such answers were enough. The filter then cost a cache miss for each fetch and
eviction, a tenth of the job's CPU, and never filled. A container now leaves once fewer than one use in 17
rules a key out (56151b9). Its share of a full-size run's profile is 0.01%.

## An append moved its value

A value that grew was copied to a new entry. The dead copies filled the probation queue, so 4 MB of lists went
round a budget of 64 MiB, and a quarter of the appends missed.

Growing into the gap after an entry is unsafe, because the evictor may be about to read that gap's header. So
an entry with a flag has a length that is rounded up by an eighth at most, and its value changes size within
that (d2f9980). Only a growth of a sixteenth or less sets the flag, and eviction's next move clears it, so
values that are merely overwritten seldom pay. `update` still copies the value out and back, which is the
9 µs above. A write guard's `resize` does not.

## Pointers were never prefetched

Objects that are made together have close IDs. Each thread now draws IDs from a run of its own (6281d78), so
that holds with many threads too. A miss turns on the sequences' detector for the thread's next accesses
(cf7057a). A tree is not walked at a constant stride, so a few misses in one block of 64 IDs also fetch the
block (8a0ca64). The misses that this takes rise from 2 to 16 while such blocks go mostly unused.

- With that limit at 32, a breadth-first walk raised it in the sparse upper levels and never earned it back.
- A window of 512 small objects overran the 320 fetches of a small budget. What was skipped later missed.
- A thread that prefetched by itself was watched too, which took its reads from 0.4 to 0.6 µs (c26d7ab).
- A stream of small objects can end beside large ones, so a guess gives up on a value that needs a stream and
  is four times the usual size.

**Integer keys of a map** were prefetched in the same way in 8a0ca64, and reading a remote map in key order
fell from a round trip to 0.74 µs a key. But two fault tests failed, since they count on a key that was not
asked for staying remote, and programs may too. Whoever knows the next keys has `get_many`. It was removed in
828197e.

## Single operations

`features --groups pointers,maps --sizes 256,256KiB,16MiB`, twice each in turn, on the same cores.

| Operation | cd028a6 | b444501 | Change |
|---|---|---|---|
| Cached `Ptr` read | 16, 16 ns | 11, 13 ns | A biased pin is only its hazard slot, and ends with one inline store (0974c3d). |
| The same on 8 threads | 22, 21 ns | 15, 16 ns | |
| Iterating a resident map of 256 KiB values | 87, 85 µs | 24, 22 µs | Pages leave values out while they turn out to be resident (aafb58b). |
| Remote read of 16 MiB | 25, 23 ms | 21, 26 ms | Its buffers are filled in huge pages (98f0410). **No gain shows.** |

A cached read is about 190 instructions, and a quarter of them compared a bucket's seven tags one by one. Each change below was
linked into one program, which read 16 objects in turn. These are the best of 21 million-read passes, on a busy machine:

| Change | Time | Verdict |
|---|---|---|
| None | 20.1 to 21.3 ns in seven runs of eight | |
| The tags compared in two SSE2 vectors | 15.2 to 16.6 ns in seven of eight | Kept |
| Thread-locals in the initial-exec model | About 0.5 ns less, in two runs | A shared object that holds the library might then fail to load. |
| The hazard pointer stored with no fence | No less, in two runs | The fence was the first suspect, and wrongly. |

The 16 MiB reads land in memory that was never touched. In a loop over memory that was, one takes 7.9 ms. A server
is quiet while it copies such a value, so the client used to ask the other copy too, and took in both answers
over its budget. It now waits 10 ns for each byte first (7011e13).

## What is left

| Gap | Cause |
|---|---|
| A value over 40 KiB: 42 µs at 48 KiB against 19 µs at 32 KiB, and 2.3 GB/s however many threads read | A datagram learns its size, and then the one background thread reads it over TLS. Ranged datagrams would let each thread read its own, and need a change of protocol. |
| `v[i] = x` takes 40 ns | Three locked instructions: the hazard pointer, the write lock and the line's version. |
| `make` on four threads is no faster in all than on one | Each object is saved at once, and one thread sends. |
| `size()` of a map after a write takes 0.3 to 1.5 ms | It flushes, and asks every shard. |
| Overwrites at random sizes missed 1.3% of the time, with data of half the budget | Their dead copies still turn the probation queue over. |
