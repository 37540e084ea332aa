# A firewall that rejected live servers lost their shards for good

**Found by** an independent, model-run test that followed up earlier leads.

**How it showed.** Two servers were rejected, and later their two replacements. None died, but the shards
stayed lost once all were back.

**Cause.** The leader erased the spans of ousted servers that it took for gone. That left a gap in the epochs,
so the whole copies no longer joined up.

**Fix.** A span stays on record until members that are being heard hold all that it does. Only in a shard with
over 16 spans do those of servers that are proved dead go sooner. While no whole copy is at hand, a new member
now also pulls what the other has saved since, so that two later deaths far apart leave no gap.

**Test.** `LastCopy.OutlastsTheRejectionOfItsReplacementsToo`,
`LastCopy.ThatWasForgottenJoinsUpAfterItsSuccessorsDieOneByOne`.

**Cost.** Slightly larger records during a repair.

**Tried and failed.** Nothing.
