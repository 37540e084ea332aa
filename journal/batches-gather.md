# Few misses gather too, if they come in batches

## The problem

An independent, model-run driver whose idle tasks sleep had a p99 of 213, 193 and 174 µs at 2 M/s, where 0.6.0 had 139, 139 and 145. The project's own `tasks@2e6` did not show it.
So `sleeping-tasks`, `find-many` and `overload+NAME` became companions first, and `sleeping-tasks@2e6` shows it.

**The cause is [a rule of 0.7](task-misses.md#few-misses-should-not-gather).** Under 70 misses a millisecond, a thread sent its own reads until it was 75% busy, where 0.6.0 gathered from 30%. At 2 M/s each of seven threads has about 55.
The rule was made for dependent batches, and judged by the mean query. A query of 16 keys misses about three, and sends their packets one after another.
With `tasks`, a busy thread leaves the next arrival to the others. A sleeping task has its arrival already, and so queues behind those sends, as in any server whose connections belong to threads.

**The fix keeps that rule for lone misses only.** `LoadMeter` counts how many objects a task misses before it next waits. Up to a mean of 1.6 nothing changes, and from 2.2 the thread gathers as in 0.6.0.
With a quarter of accesses missing, that mean was 1.5 for `dependent-batches`, and 4 for `tasks` and `find-many`.

## The options

Variants took turns every 67 ms in one run of the full job, on a shared AMD family 25. Each figure is the median of 16 to 23 such slots, and each table is one run in a calm spell. Identical variants differ by about 10 µs at the p99, and by more at times.

| `sleeping-tasks`: median and p99, µs | 1 M/s | 2 M/s | 3 M/s |
|---|---|---|---|
| 0.7's rule | 36, 109 | 36, 99 | 44, 105 |
| Gathering from 30% busy, as in 0.6.0 | 37, 114 | 40, 82 | 42, 84 |
| From 55% | 36, 121 | 36, 99 | 42, 87 |
| A thread that has been busy for 25 µs gathers on its own links | 37, 102 | 37, 95 | 44, 101 |
| A task's reads wait for the round's end if another task is due | 38, 102 | 37, 91 | 44, 105 |
| The same, or if another's reply has come | 38, 102 | 37, 89 | 44, 98 |
| A thread stays awake for 200 µs more before a task is due | 37, 119 | 37, 104 | 45, 105 |
| That, with longer spinning and no look at a sleeping task's stack | 36, 106 | 36, 99 | 44, 105 |

| At 2 M/s, on a slower host | Sleeping tasks | Polling tasks | Dependent batches | The same, sleeping | `dependent`, sleeping |
|---|---|---|---|---|---|
| 0.7's rule | 49, 202 | 33, 104 | 77, 187 | 94, 311 | 111, 368 |
| **Batches gather from 30%** | **49, 128** | **33, 92** | **76, 180** | **93, 304** | **110, 352** |
| From 15% | 47, 115 | 40, 115 | 79, 187 | 93, 367 | 109, 373 |
| From 30%, and lone misses from 55% | 48, 123 | 33, 102 | 79, 201 | 101, 259 | 124, 330 |
| From 30%, and reads wait for the round's end | 50, 131 | 34, 108 | 76, 185 | 90, 271 | 106, 303 |

Waiting for the round's end takes a tenth to a fifth off sleeping tasks' dependent lookups, and leaves them far over the budget. It was not kept. By arithmetic, two tasks that compute for as long as a trip would then wait together instead of in turn, and lose a third of their rate.

Staying awake for 60 to 900 µs more took 10 µs off the p90 at 0.25 and 1 M/s in a third run, and nothing at 2 M/s. That is too little for the CPU that it costs.

## On an idle machine

The same laboratory on a family 25, in three runs of 6 s. Each figure is the median slot's p99, in µs.

| | 0.7's rule | **Batches gather** | And reads wait for the round's end |
|---|---|---|---|
| `sleeping-tasks@1e6` | 246, 253, 225 | 202, 195, 206 | 179, 180, 184 |
| `@2e6` | 237, 254, 189 | **131, 131, 132** | 132, 138, 120 |
| `@3e6` | 136, 141, 132 | 128, 136, 135 | 133, 133, 130 |
| `tasks@2e6` | 107, 108, 110 | 109, 111, 108 | 116, 102, 107 |
| `find-many@2e6` | 127, 118, 125 | 125, 120, 123 | 126, 111, 126 |
| `dependent-batches@2e6` | 193, 176, 193 | 195, 186, 195 | 187, 175, 193 |
| The same, after an overload | 206, 190, 196 | 198, 191, 206 | 206, 191, 196 |
| The same, in sleeping tasks | 330, 343, 338 | 362, 332, 326 | 283, 261, 273 |
| `dependent@2e6` | 278, 251, 278 | 289, 249, 289 | 282, 258, 286 |
| `overload+plain-threads@2e6` | 109, 97, 118 | 107, 98, 119 | 106, 98, 112 |

`dependent-batches@2e6` had 4, 1 and 2 bad seconds of 6, and 6, 3 and 4 after an overload, so **it does not hold.** No variant helped it, nor did keeping idle threads from upkeep.
The last column is the next thing to try, once it has been timed flat out with few tasks that compute.

## In turn with 0.6.0

Runs of 3 s on the shared machine, in the order old, new, new, old, old, new. The old program has today's companions and 0.7.0's servers. The new one is the laboratory, with the rule that was kept. Every answer was checked, but not every key at the end.

| p99, µs | 0.6.0 | Now |
|---|---|---|
| `sleeping-tasks@2.5e5` | 329, 329, 307 | 257, 200, 252 |
| `@1e6` | 291, 267, 212 | 293, 288, 222 |
| `@2e6` | 185, 384, 185 | 146, 372, 124 |
| `@4e6` | 174, 246, 153 | 132, 168, 106 |
| `@8e6` | 321, 239, 282 | 8,653; 566; 138 |
| `tasks@2e6` | 144, 100, 100 | 94, 113, 75 |
| `find-many@2e6` | 156, 121, 95 | 127, 115, 94 |
| `plain-threads@1e6` | 106, 108, 95 | 89, 78, 76 |
| `overload+plain-threads@2e6` | 157, 159, 105 | 136, 94, 81 |
| `sleeping-threads@1e6` | 404, 275, 270 | 279, 264, 313 |
| `dependent-batches@1e6` | 201, 161, 154 | 223, 144, 149 |
| `@2e6` | 229, 204, 203 | 199, 162, 169 |
| The same, after an overload | 241, 239, 205 | 188, 226, 187 |
| Pipelines at 2 M/s | 188, 102, 111 | 141, 130, 129 |

Three rows may be worse than 0.6.0's, and are not traced: sleeping tasks at 1 and 8 M/s, and pipelines at 2 M/s. Runs this short cannot tell that from the host. The median slot at 8 M/s had 277, 224 and 238 before, and 202, 282 and 127 now.

## Wrong guesses

- **That sleeping tasks could share one stream of arrivals.** At the start each thread's 32 tasks take 32 arrivals in a row, and at a low rate they keep that order. So each thread meets the whole rate in turn, which is probably why 1 M/s is slower than 2 above. This was found by reading.
  Each thread now has its own stream. **Every figure for sleeping tasks on this page is from before that,** and the change is the benchmark's, not the library's.
- **That a task's waits count its trips.** A wait ends after 150 µs to look for a stopped thread, so slow trips counted several times, and batches of four looked like batches of two or less. The meter counts the runs of a task in which it missed.
- That sleeping was the cause of the bump.

## What stands in the way

- **Dependent lookups.** A tenth of `dependent-batches` [make four trips](task-misses.md#few-misses-should-not-gather). It had a p99 of 141 to 178 µs in the median slot at 1 M/s, so less queueing has little to give. In sleeping tasks it misses, and no rule for gathering took it under 259.
- **Sleeping threads** [miss with no far memory at all](miss-latency.md#sleeping-threads).
- **Not run:** two cores, `all-writes`, `churn`, mixed sizes, bursts of writes, each interface's limit, and anything for 60 s. In most runs on the shared machine, the host took a tenth to a half of the cores' time, and no variant could be told from another.

The variants are in [batches-gather.patch](batches-gather.patch), which counts batches by waits. It applies to "Add sleeping tasks, find_many and overloads to the main job's companions", and must never ship.
