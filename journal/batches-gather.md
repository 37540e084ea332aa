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

Variants took turns every 67 ms in one run of the full job, on a shared AMD family 25. Each figure is the median of 22 or 23 such slots. **This was the only calm run of the day,** so nothing here was repeated.

| `sleeping-tasks`: median and p99, µs | 1 M/s | 2 M/s | 3 M/s |
|---|---|---|---|
| 0.7's rule | 36, 109 | 36, 99 | 44, 105 |
| **Gathering from 30% busy, as batches now do** | 37, 114 | **40, 82** | **42, 84** |
| From 55% | 36, 121 | 36, 99 | 42, 87 |
| A thread that has been busy for 25 µs gathers on its own links | 37, 102 | 37, 95 | 44, 101 |
| A task's reads wait for the round's end if another task is due | 38, 102 | 37, 91 | 44, 105 |
| The same, or if another's reply has come | 38, 102 | 37, 89 | 44, 98 |
| A thread stays awake for 200 µs more before a task is due | 37, 119 | 37, 104 | 45, 105 |
| That, with longer spinning and no look at a sleeping task's stack | 36, 106 | 36, 99 | 44, 105 |

At 1 M/s the first three rows probably run the same code, since no thread is 30% busy, so 10 µs is noise there. The gain costs the median 4 µs at 2 M/s.
Waiting for the round's end gained half as much, and would delay a prefetch behind other tasks' work, so it was not kept.

In the other runs the host took between a tenth and half of the cores' time. One of them had the final rule, though with the count of waits described below:

| The median slot's p90, µs | 0.7's rule | The new one |
|---|---|---|
| `tasks@2e6` | 237 | 170 |
| `sleeping-tasks@1.5e6` | Over 1,000 | 887 |
| `overload+sleeping-tasks@2e6` | 856 | 898 |
| `dependent-batches@2e6`, which should not change | 439 | 449 |

## Wrong guesses

- **That a task's waits count its trips.** A wait ends after 150 µs to look for a stopped thread, so slow trips counted several times, and batches of four looked like batches of two or less. The meter counts the runs of a task in which it missed.
- That sleeping was the cause. Staying awake changed nothing on a calm host.

## What is not known

- **The sweep in turn with 0.6.0 was not made.** 0.6.0 was built with the new companions, but its only run had a p99 of 0.85 to 15 ms, as did 0.7's on that host. The second row above is 0.6.0's rule in today's code.
- **Nothing was changed for dependent lookups, plain threads, two cores or the time after an overload,** since no run of them was calm. [Four trips](task-misses.md#few-misses-should-not-gather) still take most of the budget, and [plain threads](miss-latency.md#plain-threads-private-lanes) are nearly full at 2 M/s.

The variants are in [batches-gather.patch](batches-gather.patch). It applies to "Add sleeping tasks, find_many and overloads to the main job's companions", and must never ship.
