# A repair put both copies in one rack, and the pool said healthy

**Found by** an independent, model-run test of failure domains.

**How it showed.** Two racks were 80% full, and a server died. The status said healthy, and the other rack's loss then took 9
shards.

**Cause.** Only the twin's rack had room, and the status never looked at domains.

**Fix.** The pool is degraded, with a metric and an alert, until the copies have moved apart. They still go there, since the other
choice is one copy and no saves. So a server and then the other rack can still take them.

**Test.** `Domains.ARepairWithRoomOnlyInItsTwinsRackIsNotHealthyUntilAServerJoins`,
`Domains.APoolIsNotHealthyWhileOneOfItsTwoRacksIsDark`.

**Cost.** `farheap status` fails in states where it succeeded.

## Room in each rack

The status only told of the danger. Refusing such a repair is no help, since the one copy left is in that same rack. Only room in the dead server's own rack is.

That was at first ruled out on paper: two racks of two would lose a third of their limit, and running pools would throw `PoolFull` once upgraded. But the limit for three racks already starts only once a pool is within it, and the same rule serves here.

**Fix.** A pool of two domains stops where each could lose its largest server and still hold a copy of everything.

**Test.** `TwoRacks.AFullPoolOutlivesAServerAndThenTheOtherRack`, in three shapes, each of which lost shards before. Three tests in `Racks` cover drains, new leaders, and pools that the limit must leave alone.

**Cost.** `PoolFull` comes sooner. In servers' capacities:

| Servers in each rack | Limit before | Limit now |
|---|---|---|
| 2 | 2.875 | 1.75 |
| 4 | 6.875 | 5.75 |
| 10 | 18.875 | 17.75 |

**Tried and failed.** Sharing one number with the limit for three racks was ruled out on reading. That number never falls, so a pool that grew from two racks to three uneven ones would have kept too high a limit.

**What is left.** A pool that is already past the limit has no such room, and nothing can make it: `Domains.LimitAnOverfullPool*`.

## Large shards

They were packed on paper for the pool as a whole, so a few large ones could fit the pool and not their rack.

**Fix.** Each of two racks is also packed by itself: one copy of each shard, on all its servers but the largest. The lower limit counts.

**Test.** `LargeShardsInTwoRacks.*`. Four of its eight shapes failed before: 5 shards on 6 servers, 7 and 10 on 8, and 9 on 10. It also requires two thirds of what could be packed at best to be sold.

**Cost.** Such a heap gets `PoolFull` sooner. A rack of two needs no packing, since its survivor holds every shard.
