# The secondary figures, from 0.2.0 to 0.3.0

The docs' figures for containers, dataframes, single operations and overload came from many commits and two kinds of
machine. They were replaced by one run of each at dac3069, on a machine with 32 vCPUs and no AVX-512. Most of the old
ones came from Zen 5, so **a difference below may be the machine's**: the two versions were not run side by side. The ratios
to a floor measured in the same run compare best.

| Figure | Before | At dac3069 |
|---|---|---|
| Forward iterators, as a share of the transport | 62% to 78% | 93% |
| Every third chunk, the same | 86% | 75% |
| The transport for scans | 3.12 GB/s | 1.56 GB/s |
| `Ptr` read of 16 MiB, over its floor | 9 times | 6 times |
| `Ptr` read in the CPU's cache | 13 to 23 ns, 9 to 10 times a plain pointer | 29 ns, 13 times |
| `find_many`, remote, over its floor | 3 times | 5 times |
| `clear`, for each unsaved value of 256 KiB | 0.20 ms | 0.33 ms |
| The analysis, as a share of its speed in RAM | 74% to 99% over nine runs | 75% |
| `dirty-storm` with a slow server, at 40% and 100% writes | 82% and 96% on Zen 5; 84% and 72% on Zen 3 | 84% and 79% |
| Its longest stall | 2.4 ms on Zen 5; 1 ms on Zen 3 | 20 ms |
| Values' share of the budget in `miss-ratio`, `main` | 73% | 71% |
| The store's insert; overwrite; read of one | 309; 191; 952 ns | 452; 416; 634 ns |
| Sealing and opening 300 B; 9,000 B | 0.14; 1.1 µs | 0.24; 4.6 µs |
| One TLS stream | 2.6 GB/s | 1.2 GB/s |

In a profile of the main job at 9.8 M accesses a second with AVX-512 (`--cores 6 --servers 4 --cap 256MiB --data 1000MiB --rate max`),
the cipher and TLS had taken 6% of the client's background thread and 3% of a server.

`failover`, `hot-server` at 1 M requests a second, and the runs with `--beside` were not repeated, and the docs label them
as 0.2.0's. One more run of `failover`, at 5790a5e with a third of its cores shared with other work, had a longest read of 32 ms
against the goal of 20, and two copies in 11.8 s.

## The main job, during 0.5.0

The main job and seven companions were measured again in turn with 3dd9ab7e (0.4.0): the runs of 4 s at a7af879c, and those of 60 s at 72091591.
No run was repeated or left out. The machine had no memcached. [Performance](../docs/performance.md#the-main-job) has the results, which replaced those below, of an earlier build.

Flat out, both versions were slower than before, so compare the ratios of medians to 0.4.0: tasks went from 1.08 to 1.19, and pipelines from 1.25 to 1.35.
The earlier runs suggested that 0.4.0 holds 7 M/s less often. This time it held 7 and 8 M/s just as often as tasks did.

| 60 s | M/s | p50, µs | p99, µs | p99.9, µs | Bad seconds | Longest flush, ms | Held |
|---|---|---|---|---|---|---|---|
| The earlier build | 7 | 57, 57, 60 | 158, 148, 148 | 264, 350, 218 | 3, 1, 0 | 621, 603, 644 | 3 of 3 |
| Version 0.4.0 | 7 | 62, 62, 66 | 149, 154, 172 | 206, 238, 371 | 0, 1, 6 | 728, 740, 737 | 2 of 3 |

The next runs lasted 3 s, four times in turn. The host was in a slow spell for the first of each.

| | Flat out, M/s |
|---|---|
| Version 0.4.0 | 8.4, 13.2, 13.2, 12.2 |
| The earlier build | 8.6, 14.0, 13.5, 14.4 |
| `pipelines` | 11.3, 15.9, 15.8, 16.7 |

| Companion | Rate | p99, µs | Held | Flat out, M/s | Target |
|---|---|---|---|---|---|
| `event-loops`, with other cores busy | 2 M/s | 132, 130, 135 | 3 of 3 | | 2 M/s: met |
| `flat` (48% misses) | 5 M/s | 147,304, 226, 192 | 0 of 3 | 7.1, 5.3, 5.8 | 7 M/s: **missed** |
| `all-writes` | 2.5 M/s | 167, 167, 159 | 2 of 3 | 3.9, 4.3, 4.4 | 5 M/s: **missed** |

In single runs of 4 s, `--store ram` held 28 M/s and made 34 flat out. The main job's table loaded at 2.3 to 2.9 million objects a second.
