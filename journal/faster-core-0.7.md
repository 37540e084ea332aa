# The reworked core against 0.6.0

These runs time the changes together. Each has its own gain in [key-order](key-order.md), [own-fetches](own-fetches.md), [lean-hits](lean-hits.md), [cost-of-sending](cost-of-sending.md), [denser-cache](denser-cache.md) and [server-steps](server-steps.md).
All ran on idle machines with 32 vCPUs of AMD EPYC (family 25), under `taskset -c 8-31`. Each figure in a list is one run.

## Step by step

Each pair of rows is one machine, with its commits in turn, for 6 or 8 s a rate. Answers were checked, but not every key at the end.

| Commit | Pipelines flat out, M/s | Tasks | p99 at 10 M/s, µs | At 12 M/s |
|---|---|---|---|---|
| 7849772b (0.6.0) | 8.4, 9.1, 8.5 | 12.4, 12.8, 12.2 | | |
| e9f8862b, order at the keeper | 13.9, 14.2, 13.1 | 12.2, 11.3, 11.7 | 232, 268, 278 | 398; 75,617; 1,693 |
| e9f8862b | 13.7, 14.8, 10.8 | 12.6, 13.5, 10.0 | 233; 262; 11,038 | 1,315; 291,760; 408,905 |
| e4dc8e4d, lean hits, saving and servers | 13.9, 12.4, 10.9 | 12.8, 11.0, 9.5 | 212, 301, 605 | 331; 8,143; 82,911 |
| e4dc8e4d | 14.9, 15.2, 15.5 | 13.6, 14.1, 13.9 | 203, 208, 221 | 316, 235, 292 |
| d7f50ea6, own fetches | 16.8, 17.7, 17.2 | 13.7, 13.9, 14.6 | 193, 183, 176 | 214, 212, 224 |

So the order and own fetches gained, and the middle step showed nothing here.

The work was tuned on a faster CPU (family 26), where the first step alone kept the budget at 14 M/s for 4 s. Taking that for the result would have been wrong by a third.

## All together

Commit 7420efa0 in turn with 0.6.0, for 6 s a rate, with every answer and key checked. The host was slow during the second runs.

| Flat out, M/s | 0.6.0 | 7420efa0 |
|---|---|---|
| Pipelines | 8.6, 5.3, 9.3 | 17.2, 13.2, 15.9 |
| Tasks | 11.3, 9.3, 12.6 | 13.6, 11.3, 12.2 |
| `flat`: tasks then, pipelines now | 7.0, 5.4, 7.4 | 8.4, 6.8, 9.3 |
| `all-writes`: tasks then, pipelines now | 5.2, 3.3, 5.6 | 4.1, 4.0, 5.1 |
| `all-writes` in tasks | The same | 3.9, 3.8, 3.7 |
| Longest flush beside pipelines, ms | 642, 919, 749 | 1,162; 1,093; 826 |

Pipelines are 1.17 to 1.30 times as fast as tasks.

**`all-writes` seems to have got slower,** and that is not traced. It misses 51 to 55% of the time, where 0.6.0 missed 49%. Its run in tasks came last, after the one in pipelines, so the two are not quite alike.

## Rates that hold

On another machine, with no run of 0.6.0 beside them. Every answer and key was right.

| | p99, µs | Bad seconds | Longest flush, ms | Longest query, ms |
|---|---|---|---|---|
| `--rate 9e6`, 60 s | 221, 158, 175 | 12, 0, 2 | 767, 714, 782 | 5.9, 6.4, 6.2 |
| `--rate failure@2e6`, 15 s | 1,379; 132; 126 | 15, 0, 0 | 292, 193, 217 | 27, 2.2, 2.2 |
| The same with `--disk` | 2,244,267; 190; 194 | 15, 6, 6 | 5,691; 869; 6,466 | 2,336; 2.3; 2.4 |

In the first runs, the machine's CPUs waited for the host's: 10 s in all at 9 M/s, and 162 s in the two with a failure. In the others they waited under 0.3 s.
The flush of 6.5 s in the last run has no such excuse, and is not traced. No query waited for it.

[late-queries](late-queries.md) says what keeps 12 M/s from holding.

## The finished core

Commit 3e515164, with default settings. Every answer and key was checked, and none was wrong. No run was repeated or left out.
*Waited* is how long, in all, the machine's CPUs waited for the host's during a round of runs.
Part of the gain at a fixed rate is [the benchmark's own](turns.md#the-benchmarks-own-gains), and its generator is about 4 ns an access cheaper than that of 0.6.0.

### In turn with 0.6.0

`main-job --rate 12e6`, for 60 s, **held in none of three runs.** In the first two the host was busy, and the machine could barely make that rate flat out. The third had one bad second too many.

| | First | Second | Third |
|---|---|---|---|
| M/s | 11.72 | 12.01 | 12.00 |
| p50; p99, µs | 1,351,790; 1,623,303 | 3,332; 131,661 | 60; 170 |
| Bad seconds, of which three are allowed | 60 | 60 | 4 |
| Longest flush, ms | 806 | 780 | 679 |
| Misses, % | 19.0 | 18.7 | 18.7 |
| Waited, s, with the flat-out runs below | 74.6 | 33.3 | 0.1 |
| Waited in the runs of 0.6.0, s | 80.0 | 21.8 | 4.4 |

Flat out, for 6 s a rate. Every second's p99 was over 200 µs, except in the third run of today's tasks.

| | M/s | p99, µs | Longest flush, ms | Misses, % |
|---|---|---|---|---|
| Pipelines, 0.6.0 | 6.27, 6.51, 6.62 | 1,398; 1,311; 1,300 | 711, 717, 721 | 20.6, 20.3, 20.8 |
| Now | 12.31, 12.95, 19.54 | 517, 429, 246 | 773, 770, 737 | 20.0, 19.8, 19.3 |
| Tasks, 0.6.0 | 8.26, 8.39, 8.42 | 395, 324, 261 | 745, 765, 747 | 19.4, 19.5, 19.4 |
| Now | 9.46, 9.69, 14.86 | 323, 267, 186 | 723, 721, 700 | 18.9, 18.7, 18.9 |
| `flat`, 0.6.0, in tasks | 5.19, 4.89, 5.36 | 618, 822, 421 | 748, 764, 746 | 47.9, 48.2, 47.9 |
| Now, in pipelines | 7.83, 8.49, 12.56 | 802, 628, 414 | 732, 727, 722 | 47.7, 47.0, 46.9 |
| `all-writes`, 0.6.0, in tasks | 3.59, 3.25, 3.61 | 7,590; 14,982; 16,917 | 800, 858, 791 | 48.6, 49.6, 49.6 |
| Now, in pipelines | 5.21, 4.93, 7.52 | 1,144; 2,239; 1,189 | 811, 805, 808 | 49.0, 50.2, 49.2 |

**The third pair is not a fair one.** The host calmed down between its two runs, so 0.6.0 never had a calm host, where its tasks have made 12.7 M/s.
In the first two pairs, pipelines make 1.49 and 1.54 times the rate of 0.6.0's tasks, and tasks 1.15 times in both. `flat` makes 1.51 and 1.74 times, and `all-writes` 1.45 and 1.52.

### Everyday traffic

On another machine, at 2 M/s for 20 s, where one bad second is allowed. The three rounds waited 0.16, 0.22 and 0.24 s. The first three rows ran in one process, in this order. 0.6.0 was not run.

| | p99, µs | Bad seconds | Longest flush, ms | Misses, % | Held |
|---|---|---|---|---|---|
| `dependent-batches` | 218, 183, 215 | 19, 2, 19 | 194, 196, 199 | 20.3, 20.1, 20.3 | 0 of 3 |
| `plain-threads` | 109, 104, 114 | 0, 0, 0 | 189, 197, 197 | 19.1, 19.0, 19.1 | 3 of 3 |
| `all-writes` | 154, 153, 133 | 0, 0, 0 | 648, 563, 532 | 47.6, 47.4, 47.3 | 3 of 3 |
| `write-bursts` | 110, 108, 104 | 0, 0, 0 | 604, 597, 568 | 14.7, 14.8, 14.6 | 3 of 3 |
| `mixed-sizes` | 120, 132, 125 | 0, 0, 0 | 395, 399, 390 | 17.9, 17.8, 17.8 | 3 of 3 |
| `--value 2KiB` | 140, 211, 146 | 0, 13, 0 | 613, 623, 608 | 20.3, 20.2, 20.4 | 2 of 3 |
| `churn`, in the last two rounds | 197, 188 | 7, 5 | 294, 300 | 44.1, 44.1 | 0 of 2 |
| `churn` flat out, at 4.28 and 4.61 M/s | 546, 476 | 20, 20 | 438, 618 | 39.9, 39.6 | |

The bad run of `--value 2KiB` had a calm host, and is not traced.
There was no time for `chase`, or for `--cores 2`, which now runs two query threads. [two-cores](two-cores.md#on-an-idle-machine) has that of a slightly earlier build.

### A paced repair

`failover --held-gb 30`, on all 32 vCPUs, in turn with those rounds. The server held 38 GB. [Pacing](failure-at-peak.md) leaves the repair within its 30 s. The figures of 0.6.0 are older, from another machine, whose host was busy in the first run.

| | Now | 0.6.0 |
|---|---|---|
| Two copies again, s | 20.5, 21.1, 21.5 | 41.2, 26.9, 19.5 |
| Saves resume, ms | 164, 153, 155 | 198, 166, 160 |
| Longest read, ms | 2.3, 5.6, 2.9 | 22.8, 8.5, 1.2 |
| Longest query once started, ms | 2.3, 7.4, 3.5 | 47.6, 8.7, 5.3 |
| Bad seconds | 0 of 23, 1 of 24, 0 of 24 | 44 of 44, 24 of 29, 0 of 22 |
| p99, µs | 165, 162, 170 | |
| Longest flush, ms | 307, 302, 310 | |
| Waited, s | 0.38, 0.19, 0.16 | |
