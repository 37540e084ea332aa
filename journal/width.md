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
reads for those heaps, and was not built.
