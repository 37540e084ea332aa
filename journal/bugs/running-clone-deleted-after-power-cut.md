# A power cut deleted running clones

**Found by:** An independent, model-run test of the operator's tools.

**How it showed:** The new leader removed unfinished clones whose commands were still running.

**Cause:** That of [the removal of an open heap](remove-deletes-live-heap-after-power-cut.md).

**Fix:** The same.

**Test:** `RediallingOwner.KeepsItsHeapFromARemovalJustAfterAPowerCut`.

**Cost:** An abandoned clone may stay for `owner_timeout` longer.

**Tried and failed:** Nothing.
