# What the speed work of 0.8 reached

**Faults at load cost less than in 0.7.0. The main job is not shown to be faster, and most goals are missed.** No answer was wrong in any run.

"Now" is `7967b69c`, and 0.7.0 is `51f4a547`. They ran in turn on idle 32-core virtual machines (AMD EPYC, family 25), with default settings. A list has a figure for each run. No run was repeated or left out. [Method](#method) has the rest.

## The goals

Starred figures of 0.7.0 are [its release's](figures/release-0.7.md), from other machines, so they are no comparison in turn.

| | Wanted | 0.7.0 | Now | |
|---|---|---|---|---|
| `14e6`, 60 s: bad seconds | At most 3 | 51, 23, 20 | 33, 14, 27 | **Missed** |
| Its p99, µs | 200 | 517, 272, 218 | 241; 202; 6,555 | |
| `12e6`, 60 s: p99, µs | 120 | 219, 166, 217 | 202, 163, 172 | **Missed** |
| Its bad seconds | At most 3 | 10, 0, 8 | 17, 0, 2 | Held in 2 of 3, against 1 |
| `2e6 --cores 2`, 20 s: p99 (bad seconds) | Holds | 175 (1), 180 (2), 180 (2)\* | 195 (4), 195 (6), 170 (0) | **Missed** |
| `dependent-batches@2e6`, 20 s | Holds | 313 (20), 218 (20), 208 (14)\* | 200 (6), 221 (20), 203 (6) | **Missed** |
| `all-writes@2e6`, 20 s | Holds | 205 (13), 199 (7), 178 (0)\* | 123 (1), 157 (0), 131 (0) | Held for 20 s, where 60 are wanted |
| `sleeping-tasks@2e6`, 20 s | No worse than 0.6.0 | It has no such companion | 131 (0), 138 (0), 123 (0) | Held. 0.6.0 was not run. |
| `failure@10e6`, 20 s: bad seconds | At most 2 | 0, 0, 3 | 0, 3, 3 | **Missed** |
| `pause@10e6` after it | At most 2 | 6, 7, 1 | 1, 1, 1 | Met, but one flush took 1,014 ms |
| `--disk --rate failure@2e6`, 20 s | At most 2 | 1, 0, 0\* | 0, 0, 0 | Met, but one flush took 1,068 ms |
| `--flash --rate failure@2e6`, from 5 s after the death: the best and worst second's p99, ms | About 0.44 | 3.6–110, 0.9–60, 3.9–302 | 0.34–2.1, 4.2–54, 0.8–1.4 | **Missed** |
| `hot-server --rate 7e5`, 10 s: p99, µs | 150 | 161, 166, 255\*, for 20 s | 176, 158, 159 | **Missed** |
| Flat out, 6 s, M/s | | 17.1, 18.9, 19.0 | 18.8, 19.2, 19.6 | 2% by the medians, which three runs cannot tell from noise |

**Not measured:** `churn`; the companions for 60 s; family 26; the sweep beside 0.6.0, which has only [short runs on a shared machine](batches-gather.md#in-turn-with-060); and the ratio to [the first working version](first-working.md). That one made 5.45 to 6.03 M/s flat out, at a quarter of the size and on other machines.

## What stands in the way

| Goal | The obstacle, and its measurement | Each change's own gain |
|---|---|---|
| 120 µs at 12 M/s | All cores stop together, for 28 to 43 µs at each tick. Even 2 M/s has a p99 of 112 to 118 µs. The best of these 180 seconds had 138. | [shared-stops](shared-stops.md) |
| 14 M/s | Nothing is spare. Its best seconds have 161 to 165 µs, and the background thread is [87 to 94% busy at 12](where-the-time-goes.md). Each run also had a second with a p99 of 3 to 24 ms, where 0.7.0's worst had 0.8 to 2.7. **Those are not traced.** | [dropped-prefetches](dropped-prefetches.md) |
| Two cores | The median is 66 to 70 µs, and the worst second has 198 to 267. The cause was not traced. | Nothing was aimed at it |
| Dependent batches | A tenth of the queries make four trips. Every second had 171 to 244 µs. | [batches-gather](batches-gather.md) |
| A death at 10 M/s | Only one of each run's three bad seconds was the death's. All had 203 to 233 µs, and one came before it. So it is the main job's thin margin. | [uneven-deals](uneven-deals.md) |
| Flash | Misses to the drive never end, since seven servers cannot hold all preferred copies. The second run stayed over 4 ms, and the third had a flush of 1.9 s. Neither is traced. | [misses-before-repair](misses-before-repair.md) |
| The hot server | Sending takes 7.3 µs of a request, and the lookup was not shortened. | [long-steps](long-steps.md) |

## The faults in detail

| | 0.7.0 | Now |
|---|---|---|
| `failure@10e6`: p99, µs | 166, 151, 186 | 156, 171, 174 |
| Its longest query, ms | 2.4, 2.3, 5.2 | 2.3, 2.4, 2.4 |
| `pause@10e6`: median; p99, µs | 80, 72, 73; 200, 192, 181 | 62, 66, 66; 179, 186, 181 |
| **The p99 of the pause's own second, µs** | 261; 1,179; 243 | **2,403; 6,603; 374** |
| Its longest query, ms | 2.6, 4.4, 2.8 | 3.1, 8.0, 3.0 |
| **Its longest flush, ms** | 885, 934, 819 | **974; 1,014; 974** |
| Flash: the whole run's p99, ms | 85, 39, 248 | 0.58, 5.5, 1.2 |
| Its longest flush, ms | 261, 221, 354 | 230; 384; 1,884 |

So the seconds after a pause are better, but its own second and its flush were worse in all three pairs. That is not traced. The [later seconds of 12 to 39 ms](uneven-deals.md#what-it-gains) did not come.

## Method

Rows are `taskset -c 8-31 farheap-bench main-job --rate RATE`, and `hot-server` had all 32 cores. Flash ran for 25 s, with `--flash-per-byte 2.9`. Its goal is from [a bare read on another such machine](misses-before-repair.md#on-an-idle-machine).
Every answer was checked. Only the runs of 60 s checked every key at the end. The hot server's runs ended with 43, 40 and 72 requests unfinished.

| Series, each on a new machine | Seconds that its virtual CPUs waited for the host's, in each round |
|---|---|
| Flat out; `failure@10e6,pause@10e6`; flash | 0.17, 0.12, 0.13 with 0.7.0, and 0.16, 0.10, 0.13 now |
| `12e6,14e6` | 0.22, 0.15, 0.13, and 0.17, 0.10, 0.14 |
| The rest, in turn with [the probe](where-the-time-goes.md) | 0.67, 0.60, 0.23 |
