# Prefetching with no hints

Figures are from `farheap-bench scan` on 32 vCPUs of AMD EPYC, a shared virtual machine that was busy
with other work, over loopback.

## Where the detector lives

The runtime sees only hashed keys, so it cannot see a stride. A detector in each iterator would miss
`v[i]`, and start again with each copy. One for each container would be written by all its readers.
So each thread has one for each container, and it must tell interleaved streams apart: it remembers
16 recent accesses, and three in a line make a stream.

Strides are found in elements, not chunks. A stride of one and a half chunks is irregular in chunks
(1, 2, 1, 2), but exact in elements. Any stride under a chunk is just "the next chunk".

## The window

It covers four fetch times at the pace that the stream is consumed. That needs no tuning to a link:
a stream that stalls is consumed at one window a round trip, so its window grows until something else
is the limit. A slow consumer keeps two chunks ahead. The measured round trip is that of small
objects, so a transfer time is added for each byte of a chunk.

A remote pass with spans ran at 2.6 GB/s at the first attempt, with 18% of the data still resident.
One core streams 2.1 GB/s to another, so the reading thread's own unsealing is the limit.

## Backing off

The search for a stride compares pairs of remembered accesses, which is too dear for every random
read. After 256 accesses with no stream it runs in bursts, one access in 16. The first version counted
repeated accesses to one chunk among those, so a scan of small elements put the detector to sleep
before it had seen three chunks. A test on a simulated clock found that.

Among a few hundred chunks, random reads formed streams by chance, took their next steps by chance, and
so kept the search awake. It was 40% of a resident random load. A stream now dies after fewer idle
accesses the smaller its container is, and only one that has taken four steps wakes the search.

Runs that end as soon as they are found waste their fetches. Each such stream doubles the number of
steps that the next must take before it may fetch, and each useful one halves it.

## Lists

A list has no positions, but its node IDs can be chosen: up from the middle at the back, down at the
front, and a separate range for insertions. The same detector then follows a list that was built in
order, at 1.2 µs an element against a round trip of about 25 µs. It does nothing for elements that
were inserted at random places. Jump pointers would, but only from the second walk, and they make a
read dirty its nodes. That has not been built.

## A scan beside the main job

The target is that a job at 2 M accesses a second keeps its p99 under 200 µs. Two things went wrong.

**Query threads unseal the scan's replies**, because they poll the links. A socket of the scan's own
would need a second set of keys for each server. Pacing is simpler (128 MiB cap, busy machine):

| Time between a link's bulk requests | Scan | The job's p50 |
|---|---|---|
| No scan | | 56 µs |
| 400 µs | 0.28 GB/s | 59 µs |
| 150 µs | 0.65 GB/s | 67 µs |
| None | 1.4–1.6 GB/s | 74–88 µs |

**The scan used up the free room that writers need.** Non-temporal blocks were evicted only past a
tenth of the budget. So each scan began by taking that tenth from the main queue, faster than its
dirty objects could be saved, and writers waited. Evicting in slices, and keeping read misses to their
reserve, cut the p99 from 100 ms to 334–652 µs. Having the scan recycle its oldest blocks once it held
7% helped in some runs and not in others: by then it had done the damage, and those runs were on a
machine so busy that one with no scan had a p99 of 3.6 ms.

A lower share would evict what was prefetched and not yet read. But the runtime can tell which that
is: a fetched object is *fresh* until its first read. So the oldest non-temporal block now leaves first
as soon as nothing in it is fresh or dirty. These are at full size on an idle machine, alternating
after one load, three runs of 5 s each:

| Version | Scan | p99 | Bad seconds | Writers waited | Misses |
|---|---|---|---|---|---|
| No scan | | 138, 120, 107 µs | 1, 0, 0 | 0 | 21.4, 19.0, 18.8% |
| Evicted past a tenth | 0.47 GB/s | 145, 158, 157 µs | 0, 1, 1 | 0, 12, 39 ms | 21.1, 20.1, 20.0% |
| Evicted once read (chosen) | 0.47 GB/s | 146, 131, 127 µs | 0 | 0 | 19.9, 19.6, 19.5% |
| The same, 600 µs between requests | 0.20 GB/s | 130, 133, 125 µs | 0 | 0 | 19.8, 19.2, 19.1% |

So much of the earlier miss was the small cap and the busy machine, and the stalls were the rest.
Slower pacing buys almost nothing, and it stays at 250 µs.
