# Seeing why it is slow

A trial as a new user found that a program exported no metrics, that all types of `Ptr` were one line with 61% of the misses, that prefetches counted as misses, and that latency was only a mean. To learn what more RAM would buy, one had to run again at each size.

The targets were an estimate within two points of a real run at twice the budget, and a cost to the main job of under 1%.

A first version, `Heap::insight()`, is in f8d285ab, and the next commit took it out, since its cost had not been measured and its tests had passed only once. "Serve a program's metrics, trace requests and estimate other budgets" keeps its models. It drops the second struct beside `HeapStats`, a writer of Prometheus's format, and a histogram for the whole heap.

## What would another budget do?

| Option | Outcome |
|---|---|
| Reuse distances of sampled keys | Not built: they give LRU's curve, and eviction is not LRU. |
| The real admission rules in each model | Not built: each would need a gauge of 32 KiB. |
| Models that see only misses and evictions | Not built: hits would cost nothing, but nothing would be known of half the budget. |
| Sampled misses over sampled accesses | Not built: under Zipf, one popular key in the sample swamps the divisor. |
| Four small S3-FIFOs on sampled keys, with the level set by the real misses | Chosen. They take 28 to 448 KiB of the budget. |

A hit tests its hash against a mask. The sample uses the bits that an index slot keeps, so a batch need not hash again. A key that is popular in every model changes none, so it takes no lock, and its readers still write nothing.

A reader had doubted two things. A sampled key that is read only with `Access::kOnce` tried the lock every time, and now does not. Accesses are dropped while the lock is busy, which might bias the curve with many threads. But all models lose the same ones, and the main job's seven threads show no such bias.

**The main job,** flat out after `--turnovers 8`. The budget was 400 to 408 MiB, and the run beside it had 815 MiB. In percent:

| Real | Estimate at twice | Real at twice |
|---|---|---|
| 18.6 to 18.7 | 14.8 to 15.0, in three spans of 10 s | 14.6 to 14.7, in two of 4 s |

**A real trace:** `farheap-bench miss-ratio --trace orm-busy.trace.xz --budget SIZE`, three runs of each. It is by headissue GmbH, Jens Wilke (CC BY 4.0), through ben-manes/caffeine. Each run samples other keys.

| Budget, MiB | Real | Estimated from half of it | From a quarter | From twice |
|---|---|---|---|---|
| 16 | 15.7 | | | 16.0 to 16.5 |
| 32 | 11.5 to 11.6 | 10.9 to 11.7 | | 11.2 to 12.1 |
| 64 | 7.2 to 7.3 | 7.2 to 7.6 | 6.4 to 7.8 | 7.6 to 7.9 |
| 128 | 3.7 to 3.8 | 3.9 to 4.1 | 3.7 to 4.1 | 4.2 to 4.3 |
| 256 | 1.0 to 1.1 | 0.9 to 1.1 | 1.1 to 1.2 | |

The worst estimate for twice the budget was 0.7 points off. The first version's were within 0.3 on the six generated workloads, with 64 MiB. No constant was tuned on any of these.

The sample's size is the limit. On even traffic with values of 1,000 bytes and 32 MiB, it has 1,500 keys, and nine estimates of a ratio of 43% were up to 2.1 points off.

## What it costs

Two binaries in turn differ by more than 1% from noise alone, so a switch turned the sampling and the histograms off in every other 5.3 ms of one run. Over 1,839 pairs at 19 M accesses a second, **off was 0.5% faster,** with a standard error of 0.15. The test of the mask stays in both, and is about three instructions of an access's 370 ns of CPU. The two parts were not timed apart.

| Other costs | |
|---|---|
| Reading a cached object through a `Ptr` | 18 ns, and 39 with `metrics_listen` |
| Making and ending a `Trace` | 37 ns |
| A scrape, with a million objects resident | 15 to 20 ms of the HTTP thread, with no lock that an access takes |

## Counting by root and by type

Each container's histogram lies in its threads' own lanes of counters, so a miss takes no locked instruction. A lane grew from 128 to 256 bytes. Lanes still take at most a 64th of the budget, so half as many containers get them.

A fetch is marked as a prefetch when it starts, and counted when it is answered. `misses` still includes prefetches, since programs for 0.6 read it. Hits are a difference of two counters, which can fall for a moment, and Prometheus takes a fall for a restart. So a scrape holds a counter at its last value unless it has halved.

Resident bytes come from a walk of the index's first partitions under a hazard pointer. `residency()` freezes partitions, and a counter would cost every arrival and every eviction.

| Where an object's type could be kept | Outcome |
|---|---|
| In its entry | Not built: the header has three free bits, and eight more bytes would round up to sixteen. |
| Guessed from its size | Not built: types share sizes, and strings have none. |
| A table of the latest accesses | Not built: it would overstate the types that are busy. |
| A table of one resident object in 2^n | Chosen: 80 KiB, and only with `metrics_listen`, since it doubles the cost of a hit. |

With 100,000 objects of 1,000 bytes among 400,000 of 104, in 32 MiB, 14 runs put the large ones at 60 to 80% of the bytes, and 13 put the small at 32 to 35%. Two thirds and one third were made.

## The HTTP server

It was first prometheus-cpp's, as in the nodes ("Serve a program's metrics, trace requests and estimate other budgets"). A node owns its process, and a library does not:

| | prometheus-cpp, over civetweb | `PageServer`, chosen |
|---|---|---|
| Shared libraries that every program needs, with or without metrics | Five more | None |
| `SIGPIPE` | Ignored by the whole process and its children | Untouched |
| The child of a `fork()` | Holds the port, so a restarted parent cannot listen | Has none of its sockets |
| The port closes | With the process, since stopping would make a close wait for the threads | With its last heap |
| Threads | Nine, which the watcher for the last thread had to count by name | One |
| Eight silent clients | Hold every thread for 2 s | Are pushed out |

"Serve a program's metrics without changing its process" replaced it. Restoring the signal's action afterwards would have mended one row alone. The price is about 170 lines, and pages that are not compressed. Prometheus now sees a program with no open heap as down.

## Traces

A trace belongs to a thread or a task, which holds it weakly, so that a coroutine may end it anywhere. Tasks' state is reused, so at first a trace that outlived its task counted the next task's reads. It counts where fetches leave, and hits never look at it. A pipeline's fetch leaves from the key's keeper, in a packet with other requests' keys. Following it would take a pointer in every visit, on the main job's path, so traces leave pipelines out.
