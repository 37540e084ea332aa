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
