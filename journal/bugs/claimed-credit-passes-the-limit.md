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

## Allowances that outlived what they rested on

About 7 of 2,400 fresh seeds of `--full-pool --clones --absences` passed the tolerance, by up to 13%. A trace of each server's balance and limit explained the worst.
A server returns, and reports 874 KB. The leader allows it 874 KB, so nothing to sell. It then hears the records that it missed, drops everything, and sells the lot.
Lowering the limit as the record goes out could not help, since the next round raised it again from the old report.

A server now counts its drops, each allowance says which it has counted, and the server subtracts the rest (`protocol/drop_note.hpp`). Then 2 of 3,800 seeds failed.
`Credit.IsNotSoldFromTheRoomOfADropThatTheAllowanceHasNotCounted` checks the rule. Servers of 0.5 still need the leader's own lowering, so for one round a leaver's limit is lowered twice.

A server that restarts from its disk sells nothing until a leader sends it an allowance. `Credit.AnOldDiskDoesNotSellTheRoomOfWhatItLacks` was the expected failure.
Starting with a limit of zero was tried first, and failed the disk's tests.

## Transfers that were counted too long ago

The leader summed its repairs and moves four times a second, but divided the pool whenever that was due, from the newest reports. A copy that was dropped in between counted twice: as room that had come back, and as room that would, or that a repair need not fill.
Seed 9100373 sold 385 KB so, and in seed 940011441 the leader saw 260 KB to spare where there were 28.

It now sums them again before any division that follows a drop. `CreditAfterAReturn.*` ended up to 6.7% over without that. Summing at each such heartbeat was not tried: it would cost far more in a large drain.

## Still open

A paused server takes the writes that were in flight, and the owner then claims their credit again. `Credit.KnownBugWritesThatAPausedServerTookAreClaimedAgain`.
One of the traced seeds, which ended 1% over, showed such claims.

Six of 14,900 [fresh seeds](../seeds-after-the-rules.md) ended about 1% over. Each was traced with every sale, claim and division of the pool printed.

| Seeds | Cause |
|---|---|
| 940002293, 940012180, 940014969, 940015543 | Claims. Nothing was sold in the last 4 to 16 s, while members changed and claimed 104 to 418 KB. In the first three, servers also took 19 to 70 KB of writes with no credit. |
| 940003625 | A server returned to a pool that was all but sold, and its 17 KB were claimed. Another sold 7 KB more before its limit was lowered. |
| 940011441 | The stale count above, which is fixed. |

Four of the next 20,000 did the same, by 0.9 to 1.7%. These are the KB that servers booked during the faults, summed over the servers.

| Seed | Claimed | Taken with no credit | Sold | Cause |
|---|---|---|---|---|
| 970010496 | 291 | 33 | 1 | Claims |
| 970012510 | 136 | 16 | 0 | Claims |
| 970017424 | 75 | 0 | 58 | Claims, probably: all of them came in the last 4 s, and nearly all sales before. |
| 970009611 | 169 | 0 | 144 | Not settled. The claims came 11 s before the end, and 73 KB were sold in the last 2 s, after two restores of etcd and a server's death. |
