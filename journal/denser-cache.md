# Where the cap goes, and what more of it would buy

## The problem

Values filled 56% of the main job's cap, and we hoped that a denser cache would spare many misses and saves. **It spares few misses and no saves.**
All runs are from a busy 32-vCPU Zen 5 virtual machine, and are single runs unless they say otherwise.

## The roofline

This is the best fixed set for 26.2 million keys of the job's sizes, chosen by accesses for each byte, at 56 B of overhead an object.
Saves are for each access, at 12 M/s with a flush a second.

| MiB for entries and index | 320 | 355 (as we had) | 390 | 450 | 512 |
|---|---|---|---|---|---|
| Misses at Zipf 0.99, % | 18.48 | 17.86 | 17.27 | 16.41 | 15.65 |
| Misses at Zipf 0.8, % | 46.5 | 45.3 | 44.2 | 42.5 | 40.9 |
| Saves at Zipf 0.99 | 0.1222 | 0.1219 | 0.1217 | 0.1213 | 0.1211 |

So 10 MiB buy 0.17 points, which is 0.9% of the misses. An object at the edge of the cache is written once in several seconds, so the flush saves it as often as eviction would.
We measured 18.8% and 0.123.

Values' share is a poor aim. The best set holds 270 MiB of values. One that ignores sizes holds 291, and misses 18.79%.

## Every MiB

The limit is 562 MiB: the cap, and 50 for the checker. This is before the changes below.

| Use | MiB | Points if it all held objects | Verdict |
|---|---|---|---|
| The margin for sudden allocations | 70 | 1.1 | It is promised, and [keeps programs alive](budget.md). |
| Set aside for the kernel, code and sockets | 9 | 0.15 | The kernel took 2, and here code and sockets were charged elsewhere. |
| The checker | 50 | | Not ours |
| `malloc`, less the outbox's allowance | 33 | 0.55 | **Most were pages that the outbox had needed once.** |
| Stacks, receive buffers, libraries' data, and the band that keeps the budget still | 12 | 0.2 | Kept |
| Index and ghosts | 30 | 0.5 | See below. |
| Free room and reserves | 16 | 0.27 | It rides out a stall of 20 ms. |
| The outbox's allowance, the dirty map and fetches | 9 | 0.15 | Kept |
| Segments that are open or wait for the pool, and probation | 5 | 0.1 | Probation is already under 1 MiB. |
| Headers, keys and rounding, for 1.6 million objects | 47 | 0.8 | Rounding to 8 B would spare 6 MiB, and misalign values. |
| Dead bytes | About 0 | | |
| Values | 281 | | |

## What was built

**A pool for the outbox's pages.** A load or a slow server makes the outbox borrow. It repaid the budget, but `malloc` kept each thread's peak, and two lists kept up to 16 MiB more.
`PagePool` hands out its first free page, so its last chunks fall idle and go back to the kernel. Under a cgroup that is tried every 50 ms.
`malloc` fell from 37 MiB to 12. Just after the load, the budget was 393 to 399 MiB, against 388 to 393. Once the 20 s that it waits to grow were over, it was 406, against 391.
With tasks flat out, the three tens of seconds then missed 19.7, 18.5 and 18.4%, and the last two 18.7 and 18.6% before. The new run was faster, which also warms the cache sooner.
Those runs pooled the 8 KiB pages too, which an outbox uses under a budget of about 330 MiB. They are back in `malloc`: with `mlockall` and a budget of 128 MiB, the pool cost 3 MiB more, probably because `malloc` had that much free.
`malloc_trim` was not tried: it locks the program's own arenas.

**Shorter steps.** We timed every step of eviction, and every move of an index's partition, at 12 M/s.

| | Before | After |
|---|---|---|
| Moving one partition, while misses in it wait | 207 and 249 µs, with 128 partitions | 25 and 27 µs, with 1,024 |
| Taking the uses of a segment that stays | About 1,250 objects in one step | 160 objects a step. Not timed again. |

The number of objects grows by a third while the cache warms, so the index grows once or twice in a run. Its comment promised tens of microseconds.
Of eviction's steps, 97 to 99% took under 16 µs. A step that gives a huge page back to the kernel, when the budget shrinks, is still not bounded.

## What was not kept

**A better policy.** A model at a 32nd of the size gave the real figures: 18.75% over 60 s from a cold start, and 18.45% in its last third. We then searched 18 settings, in 264 runs.

| Variant | Main, % | Flat | Shifting | Recent | Objects moved for each miss |
|---|---|---|---|---|---|
| As it is | 18.75 | 46.77 | 23.05 | 28.86 | 0.15 |
| Large objects admitted by fresh chance after three returns | 18.69 | 46.63 | 23.08 | 28.87 | 0.14 |
| That, with three returns in place of 2.5 | 18.66 | 46.55 | 23.23 | 28.87 | 0.10 |
| That, and a segment stays only if fifteen sixteenths are hot | 18.57 | 46.38 | 23.27 | 28.83 | 0.14 |
| That, with ghosts that age, uses up to 15, and a steeper price for size | 18.54 | 46.31 | 23.76 | 29.13 | 0.16 |

The best gains 1% of the misses, and costs traffic that shifts 1 to 3%. We had guessed that longer-lived ghosts would help, but remembering half of the leavers gave 18.86%.

**Growing the index in short steps** ("Grow the index in short steps once the budget is full", removed by "Grow the index in its usual steps again").
Growth from half full to 39% takes 8 MiB at once. It also makes more ghosts, so more arrivals have one by chance, and admission takes that for traffic that moves: the model then misses 19.14%.
Growing only to 45% avoids that. But each resize loses the ghosts, and fewer ghosts follow a shift more slowly. `miss-ratio --budget 32MiB --data 400MiB --accesses 4e6`, in percent:

| | `main` | `flat` | `shifting` | `recent` | `scans` | `drifting` | `orm-busy` |
|---|---|---|---|---|---|---|---|
| Before | 22.19 | 48.01 | 35.55 | 25.22 | 42.06 | 25.83 | 11.53 |
| The changes above, and short steps | 22.41 | 48.16 | 36.00 | 25.13 | 42.68 | 25.92 | 11.58 |
| The changes above alone | 22.50 | | 35.93 | 25.20 | 42.35 | | |

We blamed the short steps for the second row, and removed them. The third row shows that most of it has another cause, probably the size at which the index's growth happens to stop.
With other budgets, `shifting` missed 36.52% against 36.56 before (28 MiB), and 35.49 against 35.79 (37 MiB). At 8 MiB, with short steps, three workloads were within 0.8% either way.
So short steps are neither proved to hurt nor to help. What is left to try is to carry the ghosts through a resize, and to judge the share of returns against the number of ghosts.

**Cheaper eviction.** By profile it takes 12 ns an access with pipelines, whose one-hit reads never become entries, and 34 with tasks, both without saving.
One thread alone evicts an object in 78 ns, half of them in the index. Finding the slots and noting the ghosts before any lock gained about 5 ns of those, or 1 ns an access at most, which did not pay for its code.
The rest is two locked instructions and one cache miss for each object. Only making fewer entries would cut it much.
