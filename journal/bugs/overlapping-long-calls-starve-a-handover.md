# Overlapping long calls starved a handover

**Found by** an independent, model-run test of the core.

**How it showed.** Two threads made overlapping updates of 4 s, and `take_over` fenced the owner after 30 s.

**Cause.** That of [batches of a few seconds](batches-of-a-few-seconds-starve-a-handover.md), but these calls make no change until they end.

**Fix.** The gate [holds back slow callers](batch-that-awaits-a-writer-starves-a-handover.md), and keeps them all until a wait runs out.

**Test.** `HandoverTraffic.EndsBesideStalledCallsThatOverlap`.

**Cost.** Those threads wait for the handover.

**Tried and failed.** Holding back only the last drain's slow callers. Each round then released one thread as it held the other.
