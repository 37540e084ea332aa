# Stopping a server

## The problem

A server ended at once on SIGTERM. An update of the operating system sends that to many machines within
minutes, and two servers of four were enough for `DataLost`.

## Options

| Option | Verdict |
|---|---|
| The unit runs `farheap server drain` before the stop | It covers systemd alone, and a drain that is refused has no way to wait its turn. Not built. |
| The server drains itself, and ends when it holds nothing | When all are asked, all are draining and none takes shards. Somebody has to choose the order. Not built. |
| The server asks the leader with each heartbeat, until it is let go | Chosen. It is an operator's call, so no message changes, and a new leader learns of it from the next call. |

Refusing ever to leave a shard with one copy is simpler, but a pool of two could then never be restarted.
So a server may leave with copies as a last resort. The stored drain is the lock that keeps its twin from
doing the same.

## What the simulator found

A request to stop is a fault with no restraint on which servers get it. These were all in the first version.

| Fault | Seeds | Fix |
|---|---|---|
| A server that held nothing left after a second without a leader. It had been paused, and the record that made it a complete member was in its socket. | About 10 of 6,000 | It counts 40 unanswered calls, which a pause does not run down. |
| In a full pool the last shard fitted nowhere, and the server never left. | 15 of 900 full pools, with the next row | A drain that has moved nothing for 15 s falls back on the last resort. |
| Two drains were admitted where one fitted. | | The room for a drain counts the copies that are missing. |

## Two that were stuck

Two servers of a full pool were once seen draining for good. A grid of 192 forced runs, over servers, shards, fullness and the gap between the requests,
stuck three times. The random seeds had not: their 64 small shards always pack.

| Cause | Fix |
|---|---|
| The first server left with a shard that fitted nowhere. When it came back, the second one's drain took its room before the repair did. | No drain moves while a repair waits for room, and none starts beside a stuck one. |
| The balancer, making room for that repair, took it instead. | Repairs are placed first in each tick. |
| Both were draining, and shared a shard that fitted nowhere. Neither counted as the other's twin. This was found by reading. | The lock is now the permission to go, not the drain. |

Cancelling one of the two drains looked simpler, but its permission may already be on its way. A leader instead remembers whom it has let go. For earlier
leaders' permissions, the twin must have shown this leader's term and then gone on running.

## An empty server with no leader

It used to leave after 10 s. That loses no saved write, since none is saved until every member holds the record, and the simulator
spared servers that had not heard of a new heap. But only at its first epoch. One seed in about 170,000 ended with a count that was never answered: a
server had been cut off since the heap was made, left as empty, and its twin had died. The heap was never written, and had lost shards for good.

| Option | Verdict |
|---|---|
| Store a new heap twice, and open it only once its servers hold it | It also covers two deaths in that instant, but slows every first open. Not built. |
| Leave only when every coordinator's port refuses | The leader may have died between storing and sending. Not built. |
| Always wait for a leader | Chosen. An empty pool whose coordinators were stopped first now needs SIGKILL, as one with heaps does. |

# The limit of a full pool

`farheap-chaos --seed 15161` took a pool of 10 MiB servers 6 to 11% over its limit, after which one failure
stopped saving. The simulator had never filled a pool under faults. With the limit as an invariant, 20 of
100 full-pool seeds broke it. The known cause was one of seven.

| Cause | Fix |
|---|---|
| A restarted server counted twice, and its old bytes not at all until their repair was booked. One restart added 3.4%. | One server counts at each address, and every member that is not counted owes its shards. |
| Two servers kept no headroom, so a pool of three filled past its limit while one was down. | Two keep an eighth. |
| A server that dropped ousted copies could sell their room at once. | Its allowance falls, as at the end of a move. |
| A lowered allowance could rise again on a report from before the drop. | None rises while the pool is overcommitted. |
| A new server got its first record before its first allowance, and sold an eighth of its capacity. That credit then blocked its own repair. | The allowance goes first. |
| A new leader divided the pool before it had every record. | It waits until the catalog is checked. |
| A new leader took shards that it had heard nothing of to be empty. | They count like the heap's others. |

The third and fourth were found by reading, and the rest by seeds.

## A deposed leader's allowance

With all of that fixed, seed 15161 once jumped to 111% and stayed there. The leader had been cut off from the servers just after
a repair, when the survivors' allowances were high. Its last ones arrived when the network healed, after the new leader's, and
the new leader saw no reason to repeat itself. Servers had ignored a deposed leader's records, but not its allowances.

## Credit that stayed behind

A real pool still filled to 106% with no failure at all. The simulator's owners wrote what they had paid for at once,
and a real one keeps it until it evicts it. When a shard moved, the leaver sold that credit again, and the writes later
landed on the new member with none. The owner now claims the credit there.

The first claim was for all that had been issued. That includes writes in flight that have already landed, so the claim
itself made new credit: up to 5% of a server. It now goes by what is left of the other member's balance.

An owner also spends the survivor's credit while the other member is out of reach.

| Option | Verdict |
|---|---|
| Count all credit twice | It wastes as much capacity as there are unsaved writes. Not built. |
| Make such allocations wait | It turns `PoolFull` into `Unavailable`, and stops a program when one of two servers is down. Not built. |
| Count the missing share from the first complaint, and keep up to 1/128 of the limit unsold | Chosen |

With no tolerance at all, 23 of 600 full-pool seeds passed the limit before the corrected claim and the unsold part, and 8 do
now. The worst is by one object of 8 KB on both copies, under overlapping faults. The invariant allows two.

## Claims that made credit

The invariant had been widened from a 64th of a server to a 32nd, and even that was not enough. Of 4,500 full-pool seeds, 12 passed a 64th and three a 32nd, the worst
by 54 KB on servers of 1 MiB. The guess was credit spent on one copy, which is inherent. Traces of each server's balance showed mostly something else: after a broken link the owner
claimed credit for writes whose answers were lost. They had landed, so once they were saved the claim was spare, and was spent again.

Counting landed bytes exactly is impossible when the answers are lost. So while credit is short, the owner returns all that is spare as the claimed writes are saved, and buys
it again. No seed of those 4,500 then passed a 64th, and two of 10,000 more did, by under 4 KB. A forced run overshot by 4% of the limit before, and not at all after.

The new timing made a forced test fail for another reason. A commit to etcd took over half a second just as 17 moves ended. The leader no longer counted the leavers' copies as outgoing, the
servers still held them, and a pool at 83% answered `PoolFull`. It now says to try again while such an order waits.
