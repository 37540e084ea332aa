# Placement: few servers for each heap

Timed figures are from 16 of 32 vCPUs of AMD EPYC, a shared virtual machine, over loopback, while the
other 16 were heavily loaded. Figures "in the model" come from the production coordinator among the
model servers of `tests/coordinator/`, and are exact for their seed.

## The problem

A packet costs about 4.5 µs a side whatever it carries, so misses must share packets, and they share
only when they go to the same server. A heap hashed over 80 servers shares none. But a narrow heap has
few cores to answer it and few partners to repair it, and narrow heaps of unequal size fill a pool
unevenly. Both widths are settings of the coordinator, so every option below is still in the tree.

## How many servers to read from

`farheap-bench main-job --cap 96MiB --data 1200MiB --rate 2e6 --seconds 3 --coordinator-flags
"--read-width=W --rebalance=false"` at 10ddce5, with eight servers, twice each:

| Width | Packets an access | p50, µs | p99, µs |
|---|---|---|---|
| 1 | 0.118, 0.116 | 58, 51 | 241, 152 |
| 2 | 0.117, 0.115 | 57, 55 | 281, 162 |
| 4 | 0.200, 0.204 | 55, 52 | 172, 204 |
| 8 | 0.201, 0.124 | 51, 243,000 | 137, 441,000 |

The second run at width 8 fell behind and never caught up, for a reason that was not found. Its queues
were long, so its packets were full. Two earlier rounds with a 64 MiB cap gave the same packet counts to
within 0.005, and 0.20 both times at width 8.

The guess was a smooth rise in packets with width. There is one step instead. The likely cause is that
the reader spills to a shard's second copy whenever a link is backed up, which widens a narrow heap by
itself: in one loaded run at width 4, the second copies answered 30% of reads.

At this rate, the 40% of packets that width 2 saves bought no latency: runs at one width differ as much
as the widths do. Four stays, since it has twice the server cores to answer, and a server's death moves
a quarter of the reads instead of half. Rates near the client's limit were not compared, and might
favour two.

## How widely to scatter the second copies

`farheap-bench repair --servers 14 --coordinator-flags "--scatter-width=S --rebalance=false"`, in which
the dead server held 0.34 GB, twice each. The last column is arithmetic: with 300 such heaps placed at
random on 80 servers, the chance that a second death during the repair loses something.

| Scatter | Repair, s | Pairs of servers that share a shard | Chance of loss |
|---|---|---|---|
| 1 | 0.70, 1.19 | 4 | 32% |
| 2 | 0.96, 0.76 | 8 | 53% |
| 4 | 0.51, 0.46 | 16 | 78% |
| 10 | 0.35, 0.32 | 31, 34 | 95% |

The risk is that chance times the length of the repair, and the product is nearly flat: 0.30, 0.46, 0.38
and 0.32. So safety does not choose. Connections do, since each server costs the owner a stream and a
share of every batch of writes, and so does the wish for a short repair. Four is the middle. Past it,
repair gains less than the scatter suggests, since the targets are still the heap's three other preferred
servers.

Dealing shards in turn pairs each preferred server with one partner, which would then repair it alone.
The second copies are shuffled afterwards for that reason.

## Evening out a pool

In the model: 80 servers and 300 heaps, the k-th of size 1/k, so that the largest holds 16% of the data.
The fullest server starts at 2.16 times the mean. The last column is a separate run with one heap.

| Rule | Fullest ÷ mean | Under 1.15 after | Mean read width | Servers of a lone heap |
|---|---|---|---|---|
| Move any shard to the emptiest server | 1.06 | 4 s | 4.45 | 80 |
| Never widen a heap | 1.59 | never | 4.00 | 8 |
| Move whole groups first, and widen only by share of the data | 1.09 | 14 s | 4.02 | 8 |

The first two were patches of a few lines to the third, and were not kept. The first is the obvious
rule, and in a fleet it is nearly as good as any. Its fault is the last column: a new pool's first heap
is spread over every server, and nothing gathers it again. The second cannot work, because the largest
heap alone overfills eight servers. The third moves all that a heap has on one server together, and
lets the largest read from nine.

**Moves overshot.** The first rule at first reached 1.15 in 5.5 s, and was at 1.40 and still moving after
40 s, with 1,209 changes of record. As a move ends, the record has dropped a copy that the heartbeats
still count. A round planned then sees the source too full, and moves as much again. The chosen rule
makes fewer moves and happened to settle, but had the same flaw. Leaving out servers whose transfers
have only just ended (264b2b8) brought the first rule to 422 changes, and slowed the chosen one from
10 s to 14 s.

**A lone heap moved for nothing.** Second copies were allowed six servers, so that a ninth server would
take a share of a single heap. In a pool of 80 that only moved data. They now spread only when that puts
every server to use.

## A drain is not a repair

A drain chose its targets as a repair does, spreading the copies so that it would end soon. In a rolling
restart that sent them past the empty server that had just come back, into servers that were answering
reads. The balancer, seeing those grow, moved more. In the model, with eight servers and 128 copies:

| Rule | Copies made | Into a server that is being read |
|---|---|---|
| As a repair | 258 | 76 |
| To the emptiest, and no evening out meanwhile (2e4f14f) | 146 | 19 |

The price is that one server takes the whole drain, which can then last longer.

## A repair that used two servers of three

`failover` repaired 30 GB in 24 to 30 s, and the guess was that fresh memory set the pace. Watching each
server's size showed that one of the three survivors never grew. The dead server had held every preferred
copy, so no survivor had that role, and since the heap used them all, none counted as a narrow choice. The
first one picked then did, and took every shard that it could: 33, 31 and none, in the model. Where the
heap already uses the whole pool, a repair now treats all servers alike.

At `--held-gb 3` with two workers a server, on 16 busy vCPUs, repair took 6.4 and 7.6 s before, and 4.7,
6.3, 5.9 and 5.7 s after. All six workers are then busy, and the profile is flat: fresh pages are 7% of it,
and nothing else is over 6.3%.

## Later

See [width](width.md) for a full pool and for drains, and [slow and hot servers](slow-and-hot-servers.md) for load.
