# Claimed credit takes a full pool past its limit

**Found by** a full-pool chaos run, and by the simulator with no margin on the limit, in about one full-pool seed of 200.

**How it shows.** A full pool holds more than its capacity less the repair headroom. Nothing is lost, but a repair then has less room.

**Cause.** A write that was paid for must be saved, so a server grants a claim whatever its allowance. The claim may be for credit that
lapsed while the owner was cut off, and was sold again, or that was spent on one member while the other was out of reach.

**Fix**, in part. While a member is out of reach and no leader has answered a report of that, the owner holds that member's share of the credit
on the other. That left about one seed in 600.

The leader also counts the claim that a replacement will get, until the replacement has its order. While etcd was out, it sold that room to the other
member (seed 5228, and `DirtyCredit.CountsForANewMemberWhoseOrderWaitsForEtcd`, which ended 7% over). With that and
[silent shards counted](silent-shards-room-is-sold-again.md), 4 of the first 6,000 seeds pass the limit, by under 5 KB, and none the tolerance. Before, 4 passed the tolerance.

**Test.** `Credit.ForAMemberThatIsOutOfReachIsHeldOnTheOtherWhileNoLeaderCountsIt`. `DirtyCredit.IsNotSoldAgainWhileItsOwnerIsCutOff`.
The random simulation still allows a 64th of a server.

**Cost.** With a member and every coordinator out of reach, a heap can grow by half as much.

**Tried and failed.** Paying twice under a leader too left one seed in 5,000. But the leader counts the missing copy itself, so `PoolFull` came
at half of a quota.

## Credit that lapsed

An owner that is cut off looks like one that has crashed, and its credit was sold again. It now lasts until the heap is closed, opened or removed. See [No write without credit](../paid-writes.md).

## Still open

- 7 of 2,400 fresh full-pool seeds pass the tolerance, and were not traced. Six end about 1% over, and `7920247 --full-pool --clones --absences` 10%. Withholding the room that a fill frees changed none of the six.
- A paused server takes the writes that were in flight, and the owner then claims their credit again (seed `9502000 --full-pool`). `Credit.KnownBugWritesThatAPausedServerTookAreClaimedAgain`.
- An old disk sells, under its stored allowance, the room of what it lacks (seed `9402712 --full-pool --disks`). `Credit.KnownBugAnOldDiskSellsTheRoomOfWhatItLacks`.
