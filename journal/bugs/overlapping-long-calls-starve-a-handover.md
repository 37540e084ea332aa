# Overlapping long calls starved a handover

**Found by** an independent, model-run test of the core.

**How it showed.** Two threads made overlapping write calls of 4 s, and `take_over` fenced the owner after 30 s.

**Cause.** That of [batches of a few seconds](batches-of-a-few-seconds-starve-a-handover.md).

**Fix.** The same.

**Test.** `HandoverTraffic.EndsBesideLongCallsThatOverlap`.

**Cost.** The same.

**Tried and failed.** Nothing.
