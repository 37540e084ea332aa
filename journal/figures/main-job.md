# Figures up to 0.6: the main job

The manual held these figures until release 0.7. Each section names its release and machine.

With about a twentieth of its data resident, release 0.6.0 runs the main job flat out at **11 million accesses a second with tasks, and 9 million with pipelines**.
The goals of 14 million within the latency budget, and of half of RAM's rate, are missed.

Only [the next section](#release-060) and [these single operations](release-0.7.md#single-operations-in-060) are of 0.6.0. **All other figures here are of 0.5.0 or earlier,** among them the highest rates that hold the budget.
Since 0.5.0, [pipelines are about a quarter slower, and tasks as fast](../cost-of-the-fixes-0.6.md#the-release).
[benchmarks.md](../../docs/internals/benchmarks.md) defines each job. No run on this page had a wrong answer.

Figures are from idle virtual machines with 32 vCPUs of AMD EPYC and 128 GiB, over loopback, with default settings, unless
a section says otherwise. Their hosts have other tenants, and one program's flat-out rate varies from 9 to 14 M/s within minutes.
Commands are arguments to `farheap-bench`. Each figure in a list is one run.

## Release 0.6.0

These are three runs of commit `e0157b85`, shortly before the release, without AVX-512. Every answer was checked, and then every key.
The first four rows are `main-job --seconds 15 --rate pipelines@max,max,pipelines@8e6,failure@2e6`. The last is `main-job --seconds 15 --disk --rate failure@2e6`, with all eight servers on one virtual disk.
In runs this short, one bad second fails [the budget](../../docs/performance.md#the-main-job).

| 15 s | M/s | p50, µs | p99, µs | Bad seconds | Longest flush, ms | Held |
|---|---|---|---|---|---|---|
| Tasks, flat out | 11.4, 12.3, 11.1 | 122, 121, 127 | 244, 229, 229 | 15, 15, 15 | 798, 789, 792 | |
| Pipelines, flat out | 8.4, 9.8, 8.8 | 396, 349, 358 | 1,086, 880, 1,090 | 15, 15, 15 | 727, 727, 722 | |
| Pipelines at 8 M/s | 8.0, 8.0, 7.4 | 100, 94, 594,576 | 8,839, 3,533, 1,174,444 | 15, 15, 15 | 717, 723, 727 | 0 of 3 |
| Tasks, with a server killed | 2 | 42, 42, 67 | 129, 135, 174 | 0, 0, 2 | 227, 277, 259 | 2 of 3 |
| The same with disks | 2 | 55, 55, 57 | 195, 190, 197 | 5, 3, 4 | 468, 244, 258 | 0 of 3 |

A killed server may cost 2 bad seconds. At this rate that goal is met without disks, and **missed** with them.
With disks, queries can also [stall for about 0.2 s](../cost-of-the-fixes-0.6.md#the-release), though none did in these runs.

`failover --held-gb 30` kills a server that holds 38 GB, under 2 M/s, with four cores a server. Nothing was lost, after a second death too. The host was busy during the first run.

| | Measured | Goal |
|---|---|---|
| Two copies again, s | 41.2, 26.9, 19.5 | 30: **missed** once |
| Saves resume, ms | 198, 166, 160 | 1,000 |
| Longest read, ms | 22.8, 8.5, 1.2 | 20: **missed** once |
| Longest query once started, ms | 47.6, 8.7, 5.3 | 5,000 |
| Seconds over the query budget | 44 of 44, 24 of 29, 0 of 22 | |

## The main job

**This section and the next are of release 0.5.0.** It held the budget in three runs of three at 7 million accesses a second with tasks, and 8 million with pipelines.
Its flat-out rates here are about a quarter higher than it made in turn with 0.6.0, so do not compare them with those above.

`main-job --rate R`, three times. A run holds if its p99 is at most 200 µs, at most one second in 20 is bad, and each flush ends within 1 s. Every answer was checked, and then every key.
The two versions ran in turn, under `taskset -c 8-31`, without AVX-512, and one load served several rates. Pipelines are `--rate pipelines@R`. Version 0.4.0 has only tasks.

| 60 s | M/s | p50, µs | p99, µs | p99.9, µs | Bad seconds | Longest flush, ms | Held |
|---|---|---|---|---|---|---|---|
| Tasks | 7 | 69, 58, 57 | 160, 133, 139 | 260, 195, 237 | 1, 1, 1 | 591, 564, 612 | 3 of 3 |
| Version 0.4.0 | 7 | 70, 74, 62 | 170, 165, 143 | 252, 255, 202 | 3, 3, 0 | 706, 721, 659 | 3 of 3 |
| Tasks | 8 | 74, 59, 60 | 179, 142, 151 | 280, 215, 264 | 6, 0, 3 | 725, 567, 535 | 2 of 3 |
| Pipelines | 8 | 80, 66, 67 | 189, 162, 167 | 256, 236, 239 | 3, 0, 0 | 700, 623, 692 | 3 of 3 |
| Version 0.4.0 | 8 | 78, 74, 71 | 196, 164, 161 | 534, 224, 234 | 14, 1, 0 | 768, 706, 758 | 2 of 3 |

So tasks hold no higher rate than in 0.4.0. The targets, 10 M/s with tasks and 14 with any calls, are **missed**.
The runs at 9 M/s are of an earlier build of this version, and were not repeated:

| 60 s | M/s | p50, µs | p99, µs | p99.9, µs | Bad seconds | Longest flush, ms | Held |
|---|---|---|---|---|---|---|---|
| Tasks | 9 | 63, 73, 78 | 161, 191, 231 | 275, 348, 2,426 | 5, 9, 17 | 631, 720, 733 | 0 of 3 |
| Pipelines | 9 | 70, 73, 75 | 178, 185, 188 | 258, 271, 294 | 3, 10, 7 | 705, 701, 711 | 1 of 3 |
| Version 0.4.0 | 9 | 90, 149, 79 | 13,269, 114,885, 41,342 | 71,586, 131,397, 57,780 | 31, 54, 16 | 860, 1,041, 983 | 0 of 3 |

The next runs are `main-job --seconds 4 --rate max`, three times in turn.

| | Flat out, M/s | Median, over 0.4.0's | Target |
|---|---|---|---|
| Version 0.4.0 | 11.2, 11.3, 10.3 | | |
| Tasks | 13.5, 12.6, 13.3 | 1.19 | 1.4: **missed** |
| Pipelines | 15.1, 15.9, 15.2 | 1.35 | 2: **missed** |
| `--store ram` | 33.0, 31.7, 31.5 | 2.83 | |

At 28 M/s, the only rate tried, `--store ram` had a p99 of 51, 67 and 53 µs. One bad second failed the second run.
`--store memcached` was not run with these. Its best earlier figures are 0.5 M/s held for 3 s, and 2.6 flat out. An [older form of that store](../benchmarks.md) made 1.2 to 1.3.

| Over the runs at 7 and 8 M/s | Measured | Goal |
|---|---|---|
| Misses | 18.4 to 19.0% | |
| Packets for each access, at MTU 1500 | 0.12 to 0.14 | |
| Peak memory | 487 MiB | At most 562: the cap and the checker's 50 |
| Resident values' share of the cap | 56% | |
| Pool memory for each byte of value | 2.48 B | At most 2.6 B |
| Millions of objects loaded a second | 4.0, 4.8, 4.4. Version 0.4.0: 1.7, 2.6, 2.7. | |

## Companions

`main-job --seconds 4 --rate NAME@RATE`, three times in turn with 0.4.0, as above. In runs this short, one bad second is a failure.

| Companion | M/s | p99, µs | Held | 0.4.0's p99, µs | Target |
|---|---|---|---|---|---|
| `event-loops` | 2 | 165, 172, 168 | 3 of 3 | | Holds: met |
| `pipelines` | 14 | 8,591, 11,858, 451 | 0 of 3 | | Holds: **missed** |
| `stalls` | 10 | 195, 7,173, 207 | 0 of 3 | | Holds: **missed** |
| `dependent-batches` | 6 | 334, 316, 328 | 0 of 3 | 374, 295, 320 | Holds: **missed** |
| `plain-threads`, overloaded | 3 | 64,915, 118,388, 16,083 | 0 of 3 | 552,474, 325,611, 233,163 | Holds: **missed** |

| Flat out | M/s | 0.4.0, M/s | Ratio of medians | Target |
|---|---|---|---|---|
| `flat` (47% misses) | 6.7, 7.4, 7.0 | 4.7, 5.4, 6.5 | 1.29 | 2: **missed** |
| `all-writes` | 3.7, 5.0, 5.5 | 3.1, 2.5, 3.3 | 1.63 | 2.5: **missed** |

**The rest of this page is of earlier builds and versions.** The next rows are `main-job --skip-check --rate NAME@RATE`, for 4 to 10 s. Those for `no-flush` and
`dependent` were measured before threads had private sockets.

| Companion | Rate | p99, µs | Held | Flat out, M/s | Target |
|---|---|---|---|---|---|
| `no-flush` | 10 M/s | 158, 205, 184 | 2 of 3 | | |
| `far` | 2 M/s | 171, 172, 170 | 3 of 3 | | 2 M/s: met |
| `event-loops`, with other cores busy | 16,000/s | 360 | No | | |
| | 16/s | 680, 641 | 0 of 2 | | Under 5% of a core: met, with 2.1% and 1.6% |
| `flat` (48% misses) | 5 M/s | 147,304, 226, 192 | 0 of 3 | | 7 M/s: **missed** |
| `all-writes` | 2.5 M/s | 167, 167, 159 | 2 of 3 | | 5 M/s: **missed** |
| `dependent-batches` | 4 M/s | 264, 249, 264 | 0 of 3 | | 6 M/s: **missed** |
| `dependent` | 2 M/s | 297, 359, 328 | 0 of 3 | | |
| `plain-threads` | 2 M/s | 194, 114, 128 | 2 of 3 | | |
| | 2.5 M/s | 497, 441, 432 | 0 of 3 | | 3 M/s: **missed** |
| `farheap-bench chase` | 3 M/s | 198, 197, 335 | 0 of 3 | 3.6, 3.5, 3.4 | 3 M/s: **missed** |
| `sleeping-threads`, with `--sleepers 26` | 4 M/s | 216, 205, 20,925 | 0 of 3 | | 4 M/s: **missed** |
| `--value 2KiB` | 2 M/s | 188, 7,112, 42,483 | 0 of 3 | | 2 M/s: **missed** |
| `--cores 2 --data 3200MiB --turnovers 1` | 2 M/s | 85,676, 217, 1,870 | 0 of 3 | 3.0, 3.6, 3.4 | 2 M/s: **missed** |
| `--cap 8GiB --data 32GiB --turnovers 1` | 6; 7.7 M/s | 158; 1,025 | Yes; no | 12.0 | 85% of the small job: held in its one run |

- When nearly half of all accesses miss and most of those are written, [saving is the limit](../cleaning-ahead.md#why-write-heavy-traffic-stops-where-it-does).
- A flush saves every dirty resident object, so its time grows with the cap. At 8 GiB it took 0.8 to 0.9 s, and 1.3 s flat out.
- [Where a miss waits](../miss-latency.md) has the floors of plain threads, sleeping threads and dependent batches. `--store ram` misses the budget with sleeping threads too.
- A `dependent` query makes seven round trips in a row at its 99th percentile. Bare ones, with the injected delay, would take about 130 µs.
- `bulk-load --preallocate` made 2.8 million objects a second. The target of 6 is **missed**.
- `lone-miss` has a median of 12.3 µs, against 8.9 for a bare round trip. That is 1.38 times, and the target of 1.15 is **missed**.

## Failures under load

| Command | Measured | Goal |
|---|---|---|
| `main-job --seconds 20 --rate failure@6.4e6`; `failure@7.2e6`, once each | 1; 10 bad seconds. p99 171; 214 µs. Longest flush 1.2; 0.8 s. | At most 2 bad seconds: **missed** at 7.2 M/s |
| `main-job --seconds 20 --rate pause@7.2e6`, once | 9 bad seconds; p99 256 µs; longest flush 1.2 s | The same: **missed** |
| `main-job --rate rolling-restart@2e6`, once | No bad second in 61; p99 141 µs | At most 5% |
| `clone --cores 6`, at 3.5 M/s, once | 7 bad seconds in a [clone](release-0.7.md#other-jobs-up-to-050) of 17 s; p99 201 µs | At most 2: **missed** |
| `paused-pool`, at 1 M/s (one run, without AVX-512) | A resident access's p99 during a 10 s pause is 0.93 times the usual | Within 2× |

Repair and loading fill fresh memory, and on these machines its first touch runs at 0.3 GB/s a core.

## Overload by writes

`dirty-storm --seconds 3`, at 40% writes: one run on an idle machine without AVX-512. The slow server is stopped for 2 ms in every 4.

| | Accesses a second | Share of the peak (goal: 90%) | Longest time with no query finished | Resident p99 |
|---|---|---|---|---|
| Flat out | 5.4 M | | 1 ms | 0.12 µs |
| At twice that load | 5.2 M | 97% | 3 ms | 0.17 µs |
| With a slow server too | 3.6 M | 67%: **missed** | 115 ms | 0.11 µs |

## Other traffic

`churn --rate 3e6 --seconds 6` is the worst input that we have. In one run, with 43% misses, it made 2.9 M/s flat out, and
was overloaded at 3 M/s. The target of 4 M/s is **missed**.

`miss-ratio`, with S3-FIFO given as many bytes of values as farheap kept. One run of each.

| Workload | farheap | S3-FIFO | Values' share of the budget |
|---|---|---|---|
| `main` | 20.9% | 21.6% | 71% |
| `flat` | 47.3% | 49.3% | 70% |
| `recent` | 24.5% | 25.9% | 70% |
| `scans` | 39.0% | 39.4% | 71% |
| `drifting` | 24.4% | 24.9% | 65% |
| `shifting`, the one that is worse | 32.4% | 31.4% | 72% |
| `--trace orm-busy.trace.xz --budget 32MiB` | 11.5% | 11.8% | 83% |

The trace is by Jens Wilke of headissue GmbH (CC BY 4.0), as distributed with Caffeine.

## Single operations

For 0.6.0, `features --groups pointers --sizes 256 --threads 1`, and the same with `maps`. Each is the median of three runs, on the commit and machine [above](#release-060), for 100,000 objects.
Times often move by half between runs.

| Operation | Time |
|---|---|
| `Ptr` read, in the CPU's cache (goal: 15 ns, **missed**) | 36 ns |
| `Ptr` read, resident | 0.34 µs |
| `Ptr` read, remote | 17 µs |
| The same, in the order of their making | 0.88 µs |
| `make`; `free` | 0.66 µs; 0.38 µs |
| Copying a `SharedPtr` | 81 ns |
| Setting and resetting a `SharedField` | 2.3 µs |
| `HashMap` `put` of a new key | 0.31 µs |
| `HashMap` `insert` into a new map | 0.58 µs |
| `HashMap` `find`; `get`; `update`, resident | 0.25 µs; 0.32 µs; 0.34 µs |
| `HashMap` `find`, remote | 17 µs |
| `HashMap` `find_many`, remote, for each key | 0.90 µs |
| An entry of a loop over a `HashMap`, resident; remote | 0.22 µs; 0.50 µs |
| Appending a byte under a write guard | 0.49 µs |

The next table is of 0.5.0 or earlier: `features --groups pointers,maps,heap --sizes 256`, for 100,000 objects on one thread unless stated, and `--sizes 256KiB,16MiB` for the larger ones.
One run of each, on an idle machine without AVX-512. A bare round trip took 9 to 10 µs, and a bare stream made 2.7 to 3.0 GB/s.

| Operation | Time | Times its standard counterpart or the floor |
|---|---|---|
| `Ptr` read, in the CPU's cache, on 8 threads | 33 ns | 11 |
| `Ptr` read of 256 KiB, remote | 0.51 ms | 5 |
| `Ptr` read of 16 MiB, remote | 34 ms; 19 ms in the order of their making | 6; 3 |
| `make`, on 8 threads | 6.3 µs | 3 |
| `free`, on 8 threads | 0.48 µs | 9 |
| `HashMap` `clear`, for each unsaved value of 256 B; of 256 KiB | 0.4 ns; 0.13 µs, since the whole call takes 10 µs | Under 0.1; 0.1 |
| Setting and resetting a `SharedField`, on 8 threads | 8.2 µs | 546 |
| One write and a `flush()`, at 10,000 and 100,000 objects | 107 and 68 µs | 11 and 7 |
| Reattach and read, at 10,000 and 100,000 objects | 7 ms for either | |

`update`, and iteration over a map or a sequence, copy each value. An `update` takes 31 µs for 256 KiB, and
4 ms for 16 MiB. A read guard does not copy, unless its own thread writes the object meanwhile. A write guard copies the value when it first gives it out, and not for an append.

## A large budget and a long life

[These scenarios](../methods/benchmarks.md#a-large-budget-and-a-long-life) ran on an idle virtual machine with 8 vCPUs of AMD EPYC, and `small-calls` on one with 32. Each figure in a list is one run.

| `farheap-bench` | Measured | | Target |
|---|---|---|---|
| `growth` | The longest of 140 million puts, on five such machines | 8, 7, 8, 0.8, 12 ms. Those over 5 ms had a page fault or lost their core. | |
| | Puts over 1 ms, with a page fault; without | 2, 4, 9, 0, 3; 1, 3, 3, 0, 12 | |
| | Of those, waits for the index, by a timer added for these runs | None in three runs; one of 1.05 ms; two of up to 1.3 ms | 1 ms: met in three runs of five |
| `growth --objects 55000000 --close` | `close()` after a flush | 12, 9 ms | 1 s |
| `past` | An access at first; after 256 threads; after 2,048 | 46, 50; 67, 59; 50, 47 ns | No change |
| | Values kept after the large object | 99.9%, 99.6% | No change |
| `small-calls` | Write-backs with frees, over those without | 0.97 | 1.2 |
| | `size()` beside 200 MiB of dirty objects | 0.5 ms, and one write-back | None of another container |
| | `remove_root` | 2 ms | 100 ms |
| | `clear` | 0.006 ms | 100 ms |
| | A `Cache`'s first store after a crash | 0.5 ms | 100 ms |

`speed-up` runs a resident job on 7 threads and on 28. This is one run on 32 vCPUs, where work that shares nothing gets 79% of linear.

| Keys | Writes | 7 threads, M/s | 28 threads, M/s | Share of linear | The `ram` store's share |
|---|---|---|---|---|---|
| Uniform | 5% | 38 | 98 | 64% | 65% |
| Uniform | 40% | 37 | 93 | 64% | 64% |
| Zipf 0.99 | 5% | 38 | 66 | 44% | 19% |
| Zipf 0.99 | 40% | 29 | 28 | 24% | 19% |

The target of 75% is **missed** in each row, as the table in RAM misses it. With Zipf keys the hottest one must go from core to core, which
[caps the job](../hot-keys.md).

## Elsewhere

| Figures for | Page |
|---|---|
| Containers, scans, groups and dataframes | [The speed of each call](calls.md) |
| A server with 1,000 clients, disks, billions of objects, and fleets | [Measurements of the pool](pool.md) |
| Clones | [Clones and backups](release-0.7.md#other-jobs-up-to-050) |
| The cost of access control | [Security](../../docs/operating/security.md) |

## Calls that move little

`farheap-bench service-calls --data 128MiB`, with a budget of 32 MiB and two servers, over loopback with 10 µs injected, on a virtual machine
with 32 vCPUs of AMD EPYC whose other cores were busy. Ranges are of three runs of each release in turn. The other figures are single runs.

| Call | 0.4.0 | Now | Bytes fetched, 0.4.0 | Now |
|---|---|---|---|---|
| `put` into a full cache of 100 KB values | 246 to 314 µs | 115 to 145 µs | 200,000 | 120 |
| `put` over a remote one | 187 to 234 µs | 104 to 123 µs | 100,000 | 100 |
| `contains` | 91 to 113 µs | 31 to 43 µs | 95,000 | 53 |
| `erase` | 102 to 121 µs | 37 to 55 µs | 100,000 | 63 |
| An entry of an idle map's loop | 185 to 199 ns | 140 to 161 ns | 148 | 148 |
| The same beside flushes | 785 to 886 ns | 137 to 160 ns | 266 | 148 |

| A posting of an inverted index | In RAM | `push_back_to_each` | `push_back` |
|---|---|---|---|
| 100,000 terms, whose lists' ends fit the budget | 79 ns | 402 ns | 637 ns |
| `--terms 1000000 --data 64MiB --budget 16MiB`, where they do not | 193 ns | 721 ns | 2,700 ns |

| `Vector<std::uint64_t>` with chunks of | Random `at` | `get_many` | Bytes fetched for each | `scan()` |
|---|---|---|---|---|
| 32 KiB | 35 µs | 12 µs | 27,400 | 3 ns |
| 512 B | 21 µs | 0.95 µs | 430 | 12 ns |

Back-to-back lookups have a p99 of 30 µs alone, and of 47 µs beside another thread's `sort`.
