# The main job, its generator and its checker

A far-memory library can look fast in many ways that no user would see. We fixed one job before
writing the runtime, and judge each design by it. [docs/internals/benchmarks.md](../docs/internals/benchmarks.md)
defines it.

## Why this job

The user that we design for keeps 600 GB of hash tables, dataframes and caches on a 48 GB machine,
makes 2 million accesses a second and gives a query 200 µs. The job keeps that ratio of 12.5 at a
size that loads in seconds.

| Choice | The easier option | What that would hide |
|---|---|---|
| Random keys in a hash table | A scan | Prefetching makes a scan a test of bandwidth only |
| The rate within a p99 budget | The flat-out rate | Deep batches raise throughput and ruin latency |
| The p99 of a 16-key query | That of one access | At 18% misses, 96% of queries wait for the network |
| Open loop, timed from the intended start | A closed loop | A stall would count once, not once for each query that it delays |
| 40% read-modify-writes, flushed each second | Reads, or blind writes | Write-back is where AIFM collapses ([aifm.md](aifm.md)) |
| A cgroup | The library's own count | Buffers, stacks and fragmentation |
| Incompressible values of varied size | One size of zeros | An allocator's waste, and gains from compression |
| 57 good seconds of 60 | The whole run's p99 alone | A short stall at every flush |

One job invites tuning to it. So each companion changes one thing, and `churn` and `miss-ratio`
change the traffic's whole shape.

## The generator

At 5 M accesses a second on seven cores, an access has 1,400 ns. The generator and checker run
inside that time and inside the cap, so they must be cheap, without changing the job.

**Ranks.** A cumulative table for 26 million ranks takes 200 MiB, and a cache miss or more for each
draw. The closed form that YCSB uses only approximates the law. Rejection-inversion is exact, and
needs a logarithm and an exponential for each draw. We chose an alias table over about 260 bands of
ranks, with rejection inside a band. It is exact, takes 8 KiB, and calls `pow` for under one draw in
twenty. A chi-squared test holds it to the law.

**Keys and sizes** are functions of the rank, so they take no memory. The load visits ranks in a
scattered order. In rank order, every store would lay the hot values side by side, and gain cache
and TLB hits that real data would not give.

**Arrivals** are one Poisson stream for all threads, held as a single atomic time, as a real
server's threads share an accept queue. With a stream for each thread, a virtual CPU that stalls
delays everything behind it, and a spinning virtual CPU here loses 2–3% of its time in gaps over
20 µs. We tried both on the table in RAM, whose median is 3 µs (3,200 MiB, two alternating 3 s runs
each; the per-thread version was a five-line patch that we did not commit):

| p99 in µs at | 5 M/s | 10 M/s | 15 M/s |
|---|---|---|---|
| One stream | 17, 21 | 33, 28 | 41, 32 |
| A stream for each thread | 29, 27 | 36, 36 | 44, 61 |

We had expected a larger gap. Either way, a tenth or more of the budget goes to the machine.

## The checker

| Option | Catches | Cost |
|---|---|---|
| A checksum inside the value | Torn values, but not stale ones | None |
| A shadow copy | Everything | 6,400 MiB |
| Keys divided among threads | Everything but races, as it removes the sharing | Changes the job |
| A count of writes for each key, and content derived from it | Stale, torn, misplaced and missing values | 2 B a key |

The count is read and advanced under the store's own guard on the value. So there is exactly one
right answer at that moment, with no window of acceptable versions, and a guard that fails to
exclude also shows up. The count has 16 bits, so a value stale by a multiple of 65,536 writes would
pass. A write XORs in the difference between two versions' contents, so damage survives it and is
still there for the last pass.

Indexed by rank, the counts of the 32 hottest keys, which take a fifth of all accesses, would share
one cache line. The table is transposed so that each hot key has its own.

## The baselines

Both are driven by the same generator and checker. These were their first 3 s runs at full size, on
a busy machine. On an idle one memcached does hold 0.5 M/s.

| Store | Flat out | Within the budget | An earlier prototype, flat out |
|---|---|---|---|
| `ram` | 27.6 M/s | 20 M/s, at a p99 of 86 µs | 13.9 M/s |
| `memcached` | 1.16 M/s | Never: the best p99 was 217 µs | 0.98 M/s |

We expected the RAM table to match the prototype, whose 9.4 M/s within the budget had set our goal
of 5 M/s as "half of RAM". With huge pages, a lock in each value and a query's cache misses
overlapped, it is twice as fast. We kept the faster one, although it halves farheap's ratio to RAM,
because a team that cared would build it. It also bounds the harness: generator, checker and table
together take 290 ns an access.

The memcached store's first cache kept its values in `malloc`, and was killed at a 64 MiB cap with
its count of bytes well under that. The likely cause is that values are made by one thread and freed
by another, which strands memory in per-thread arenas. It now has size classes of its own, and at
full size its values fill 67% of the cap.

## What the job does not show

The network is loopback with an injected delay, so the client's cores do the kernel's receiving work
for the servers, and no packet is lost. A flush is also much larger than a second's evictions: it
saves every hot object that was written, so write-backs an access are well above the 0.077 of
eviction alone. The `no-flush` companion shows the difference.

Steady state also hides the cost of fresh memory. Our virtual machine hands free pages back to its
host, so the first touch of a 2 MiB page takes 7.5 ms, against 0.1 ms for one that was freed a
moment ago. That is 0.3 GB/s a core. The main job's values keep their sizes, so its servers stop
growing after the load. The load itself, repair and `churn` all grow them, and their figures partly
measure this. We first took it for a fault in eviction, because that is where the client waited.
