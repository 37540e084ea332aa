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

With a 128 MiB cap and 2 M accesses a second, the first runtime gave the job a p99 of 100 ms beside a
scan, nearly all of it spent waiting for local room. Making the scan recycle its own blocks looked
like the cure, but gained nothing once eviction ran in short slices, which removed those stalls by
itself. What remains is CPU: query threads poll the links, and so unseal the scan's replies too.

| Time between a link's bulk requests | Scan | The job's p50 |
|---|---|---|
| No scan | | 56 µs |
| 400 µs | 0.28 GB/s | 59 µs |
| 150 µs | 0.65 GB/s | 67 µs |
| None | 1.4–1.6 GB/s | 74–88 µs |

These are runs of about 3 s. Their p99 says nothing, because it was 3.6 ms with no scan at all.
