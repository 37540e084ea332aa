# Keeping heaps narrow in a full pool

Figures are from the production coordinator among model servers (`tests/coordinator/width_test.cpp`), and are exact
for their seed. There are 32 servers, and heaps whose sizes differ up to fourfold.

## The problem

Above 70% full, a server mattered more than the width of its heaps. In a pool that is 84% full that is every
server, so each repair scattered a heap's 16 shards over 16 servers, and nothing gathered them. The fixed level
was the whole cause: widening is no help when every server is as full.

## The design

The levels now rise with the mean. Gathering and evening out must not undo each other, and two rules see to that.
A heap's homes are its servers with the most copies, and a move to a home never makes more strays. Heaps widen only
above one level, and gather only below a lower one.

| Mean read width | Before | After |
|---|---|---|
| 120 heaps, 83% full, after three failures | 8.5 (at most 26) | 4.0 (4) |
| 30 heaps, 90% full, three failures, each replaced | 10.3 (18) | 4.0 (4) |
| 120 heaps, 83% full, the worst during 27 drains | 5.4 | 4.0 |
| 30 heaps, 90% full, the same | 6.4 | 4.3 |

Two seconds after a failure the mean is at most 4.1. The levels and the gatherer were not measured apart.

A new heap gave up to 47 of its 64 preferred copies to the emptiest of its servers, which is narrow but makes that
server hot. The deal now stops at 1.25 times an even share. Later moves still take one server to 39. Forbidding those
moves was tried first and changed nothing, which is how the deal was found to be the cause.

## A drain to many targets

A drain went to the emptiest server, 32 shards at a time, which [copies least](placement.md#a-drain-is-not-a-repair)
and takes longest. It now starts every shard at once, and a target's queue counts against it beyond 32 MiB, so small
drains behave as before.

| One server is empty | The busiest target's share of the drain |
|---|---|
| 120 heaps, 83% or 90% full | 5% |
| 30 heaps, 83% full | 28% |
| 30 heaps, 90% full | 40% |

The last two are the price of width. A server that is new to a heap is passed over unless it has room for all that the
leaver has of that heap, and with few large heaps only the empty one has. Without that rule the busiest took 16%, and
the mean width reached 5.2 during a rolling restart. The rule stays, since width is paid for on every miss.

A whole fleet's upgrade copies 10% more than the pool holds. Pulling every shard from the member that stays would
lift the limit of the leaver's link, from 22 hours to 16 on paper. It would put all the pulls on servers that answer
reads for those heaps, and was not built until [0.7](one-large-server.md#drain).

## On real pools

[Sizing](figures/pool.md#width-in-a-full-pool) has the same steps on 32 real servers. Widths came out as in the model, and nothing had to change.
A drain's busiest target took 8 to 12%, and the leaver's one worker was 73 to 95% busy. So cores bind before the link that the estimate above assumed,
and the fleet's upgrade is nearer 36 hours than 22.

## Widening ahead of a load

With default widths, the [rehearsal's load](real-size.md#what-the-rehearsal-showed) stalled three times for ten seconds. `farheap-bench outgrow` shows the same with 24 servers
of 384 MiB on one machine. With a budget of 512 MiB, it stalled for 15 s of 38. Reading the code gave two causes.

- Servers refuse credit by what they store plus what they have granted, and unsaved writes hold credit. The balancer looked only at what they store.
- A server takes a shard's writes until its move ends. Moves began at 70%, after 1.5 s, took the server only to 65%, and were followed by a pause.

| Option | Verdict |
|---|---|
| Start every heap wide | Width is paid for on every miss, and most heaps never need it. |
| A lower fixed level | Not built. The right level depends on the rate, and a heap that ends at 60% would stay wide. |
| Forecast each server's fullness from the heap's growth (6f43700) | Chosen. The gatherer undoes a false alarm after 30 s. |

| On an idle machine with 8 vCPUs | Load | Stalled | Longest 64 puts |
|---|---|---|---|
| Before | 29.0, 29.3 s | 9.3, 13.8 s | 638, 996 ms |
| With the forecast | 11.3, 10.3, 11.0 s | None | 20, 22, 21 ms |
| Started on all 24 | 11.8 s | None | 24 ms |

The two causes were not measured apart. The first version had two faults. In a pool of 30 heaps that was filled evenly to 90%, forecasts differed by chance, and the mean width
reached 5.1. Now a target must be under 0.7 times as full as the source, which gave 4.6 and 4.0 in two runs. And it put preferred copies on servers of second copies, so the heap ended on 15 to 18 read
servers, where it now ends on 12.

### On separate machines

This is the rehearsal's load again, with default widths: 230 million objects on 24 servers of one vCPU. Each figure is one run.

| | Load | Slowest ten seconds, M puts a second |
|---|---|---|
| No forecast | 243 s | 0.00, and three more of 0.05 or less |
| Copying assumed at 50 MB/s, as in the table above | 159 s | 0.37 |
| And targets up to 0.78 as full, so that seven copies give to five | 145 s | 0.00 |
| And copying assumed at 10 MB/s (in use) | 132, 166 s | 0.51, 0.20 |
| And only about three moves from a server at once (19bc326) | 165 s | 0.26 |

So the stalls are shorter there, but not gone. In the run of 132 s, about 60 moves were under way from when the fullest server was half full, and hardly any ended for 25 s. A server that the load
saturates gave shards away at perhaps a third of the rate at which it filled. Fewer moves at once should each have ended sooner, but no gain showed.

In the runs of 165 and 166 s, three and four saturated servers were also judged slow. After the first such verdict the fullest server had over 20 copies, where it had 17, presumably because a
replacement goes to the heap's other homes. That hid whatever the limit was worth. What remains to try is to pace the writer while its moves lag, and to let a repair use the forecast.

With the constants in use, one run of `outgrow --capacity 320MiB` on a busy machine loaded 1.8 M objects a second, with one wait of 0.3 s. The crowded pool's mean width was 4.3 to 4.5.
