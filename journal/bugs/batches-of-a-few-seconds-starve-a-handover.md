# Batches of a few seconds starved a handover

**Found by** an independent, model-run test of the library.

**How it showed.** Four threads ran `update_many` calls of 6 s. No handover ended, so `take_over` fenced the owner, which lost writes that had returned.

**Cause.** The gate drained for at most 1.6 s, and then opened. New calls began before the old ones had all ended.

**Fix.** The gate stays shut for as long as those inside keep making changes. If they stall, it [holds back only them](batch-that-awaits-a-writer-starves-a-handover.md).

**Test.** `HandoverTraffic.EndsBesideLongCallsThatOverlap`.

**Cost.** Other writes wait for the longest call in progress.

**Tried and failed.** Nothing.
