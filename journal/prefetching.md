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

Runs that end as soon as they are found waste their fetches. Each such stream doubles the number of
steps that the next must take before it may fetch, and each useful one halves it.

## Lists

A list has no positions, but its node IDs can be chosen: up from the middle at the back, down at the
front, and a separate range for insertions. The same detector then follows a list that was built in
order, at 1.2 µs an element against a round trip of about 25 µs. It does nothing for elements that
were inserted at random places. Jump pointers would, but only from the second walk, and they make a
read dirty its nodes. That has not been built.

## A scan beside the main job

The target is that a job at 2 M accesses a second keeps its p99 under 200 µs. **It is not met.** All
runs had a 128 MiB cap and lasted 3 to 10 s. Two things go wrong.

**Query threads unseal the scan's replies**, because they poll the links. Pacing the scan cures that:

| Time between a link's bulk requests | Scan | The job's p50 |
|---|---|---|
| No scan | | 56 µs |
| 400 µs | 0.28 GB/s | 59 µs |
| 150 µs | 0.65 GB/s | 67 µs |
| None | 1.4–1.6 GB/s | 74–88 µs |

**The scan uses up the free room that writers need.** Eviction must save dirty objects to make more,
and meanwhile they wait. Without a scan the p99 was 119 to 156 µs in these runs.

| Version | p99 with the scan |
|---|---|
| No pacing, eviction a block at a time | 100 ms |
| Eviction in slices, 400 µs | 139 µs, with one second of seven over the budget |
| 250 µs | 28, 31, 41 and 43 ms |
| The same, with the scan recycling its own oldest blocks | 35 and 40 ms, then 2.3 ms with a lower floor |
| 250 µs, with read misses limited to their reserve (what is shipped) | 334 and 652 µs |
| The same, with recycling | 236 µs and 22 ms |
| The same without recycling, at 500 µs | 11 ms |

The first guess was that slicing had cured the stalls, from one good run. The stalls of about 50 ms
matched the time that a borrowed block lives, and mostly went when read misses could no longer take
all the room that eviction made. Recycling helped in some runs and not in others, so it was left out.
A slower scan doing worse is not explained. The host was heavily loaded, and one run with no scan at
all had a p99 of 3.6 ms, so the next step is to repeat the last three rows on a quiet machine.
