# The slowest queries when a server fails

## The problem

A server that is killed or paused at 9 M/s may cost two bad seconds, and [cost up to 14](own-fetches.md#when-a-server-fails). With disks, a kill at 2 M/s cost six, and [two flushes took 6 s](faster-core-0.7.md#rates-that-hold). None of that had been traced.

A throwaway build, [failure-at-peak.patch](failure-at-peak.patch), logged each second's late queries, deals, pages pulled, syncs and flushes, and the stack after each gap in a worker's looks for reads.
Trial changes were drawn at random every 67 ms, in all processes at once. "Late" is the share of queries over 200 µs, and 1% makes a second bad. With variants it is a mean over slots, less the worst tenth, and its standard error is 0.03 to 0.1.
Figures are from an idle machine, and each is of one run, unless they say otherwise.

## Without disks

| Suspect | Finding at 9 M/s |
|---|---|
| The fault itself | One bad second: 1.4 and 1.6% late with a kill, and 1.04 with a pause |
| **The repair** | It took all idle time, 1,100 to 1,400 pages a second, and that about doubled the late queries. So each of its seconds was near 1%. |
| The deal of servers | It kept seven servers in all three runs. See below for a case where it does not. |
| Resting links | The common lane carried 1,000 to 3,000 reads a second in most seconds, as before the fault. It carried 141,000 in the second of a pause. |
| Resending, or a held flush | No flush took over 803 ms. |

On a busy machine, with a repair of 2,300 pages a second, the gaps of over 50 µs that it added were in merging (29 a second for each server), sending a page (12), and composing one (10). Most had a page fault in or before them.
No one step was to blame, and a worker's idle time is not free: a read that comes during a step waits for it.

| Variant, during a repair | Late, % | |
|---|---|---|
| As it was | 0.98 | |
| **A page every 6 ms** | 0.53 | Chosen |
| Every 15 ms; every 70 ms | 0.59; 0.53 | So at 6 ms the repair no longer shows. |
| Merging 10 objects in a step, not 32 | 0.68 against 0.58 | Dropped |
| Repeating a read 30 µs sooner | 0.75 against 0.54 | Dropped |

With that pace throughout, and the earlier repeat, `pause@9e6` had 1 bad second of 15. With neither, `failure@9e6` had 3, of which one came before the kill.
The run with all the variants had 6 of 26, and two of those came as its repair ended. They are not traced.

**The price is the repair's length.** It pulls 610 pages a second, so the main job's takes about 12 s in place of 6. Three rules limit that.

- Only a worker that spends a tenth of its time on reads rests.
- The rest is in proportion to the last page, so many small shards are not held up.
- It shrinks as the server grows, so that one worker could pull all that the server stores in 45 s. In `failover --held-gb 30` that is about 1 ms, where a worker takes 3 for a page. That scenario was not run again.

So **a server of over about 4 GB gains nothing,** and its repair at peak traffic still makes about half a percent more queries late. There the time to two copies wins.
A fixed rest would have taken that scenario far past its 30 s. The share of reads cannot tell it from the main job, since a worker gets about 40,000 requests a second in both.

**Not fixed then:** the deal was all or nothing. On the busy machine a server had restarted and held only two shards, and another was then paused. No keeper kept a server of its own, and their turns were half as long again. [It now leaves such a server out](uneven-deals.md).

## With disks

A server with a disk is awaited for 10 s, so the 15 s of `failure@2e6` hardly see a repair. The kill costs next to nothing, and the bad seconds are the disk's.
On the busy machine a worker had 450 gaps a second of over 50 µs, against 150 with no disk, and most came with a preemption. The log's thread took 3.6% of the core, and the checkpoints' 1.6%.

| Variant, in two runs | Late, % | |
|---|---|---|
| **A disk's thread yields after each change** | 1.24 → 0.66; 1.13 → 0.60 | It used to go from a write to its sync, and from a sync to the next write. It yields only if the server has readers. |
| **A checkpoint keeps all its spare batches** | 1.09 → 0.82; 0.89 → 0.79 | It kept one and queued four, so the worker kept faulting in new ones. |
| Repeating a read 30 µs sooner | 1.09 → 1.16; 1.00 → 0.82 | |
| 60 µs sooner | 1.09 → 0.71; 1.00 → 0.79 | Dropped, since it loses at 9 M/s. It might pay for a keeper that is mostly idle. |
| Checkpoints in batches of 128 KiB, not 512 | 1.05 → 0.89; 0.59 → 1.25 | Dropped |
| Batches in huge pages, for all of the second run | No clear gain | Dropped |

These are of the slots with a repair. In the others the disk's own stalls hid the differences.

### The slow flush

**A wrong guess** was that the repair fills the log's backlog, so that the owner's writes are refused. The late start of the repair fitted that. But no log was backlogged in any second that was looked at,
and flushes took 350 ms beside a repair at full speed. Holding fills to 1 or 2 MiB of unsynced bytes showed no gain, and was dropped.

A flush of 2.6 s came *before* the kill, with queries of 119 ms. Checkpoints were catching up with the load, and on the one disk that all servers share, a sync took 40 ms.
An owner had at most 2 MiB unanswered at a server, and an answer waits for up to two syncs. That is 25 MB/s for each server, which is about what the job writes. So saving fell behind, and free room ran out.
The flushes of 6 s were not seen again, so that they had this cause is inferred.

The window is now 6 MiB for a server with a disk, which is about what the outbox can lend. On the busy machine, with two servers, files in RAM and 40 ms added to each sync,
the longest flush at 0.5 M/s went from 1,146 and 1,034 ms to 797 and 776. The cost is that six owners, not sixteen, can fill a slow log's backlog.
A disk that cannot take 2.3 times what is saved will still hold up flushes.

## With all the changes

Two runs of 15 s each, with the fault after 5 s and no last pass over every key. No answer was wrong, and no query took over 2.9 ms.

| | p99, µs | Bad seconds | Of those, before the fault | Longest flush, ms |
|---|---|---|---|---|
| `failure@9e6` | 183, 172 | 2, 1 | 1, 0 | 719, 723 |
| `pause@9e6` | 194, 180 | **4**, 1 | 2, 0 | **1,105; 1,199** |
| `--disk`, `failure@2e6` | 190, 190 | **4**, 2 | 2, 1 | 906, 902 |

No run had more than two bad seconds from the fault on. But two runs **miss** the goal of two in all, and with disks every second's p99 is within 33 µs of the budget.
Both pauses had a flush of over a second, where the one earlier run had 803 ms. [flush-beside-a-pause](flush-beside-a-pause.md) traces that, and takes up the disks again.
