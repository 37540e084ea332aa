# `rearrange` threw, yet its change stayed

**Found by** an independent, model-run test of the containers.

**How it showed.** Cut off from the pool, it threw `Unavailable`. The rotation was in force, so a caller that tried
again rotated twice.

**Cause.** The undo copy was disarmed before the save that can fail.

**Fix.** The copy stays armed until the elements, and then the erasure of its record, are saved. If the erasure is in
doubt, the undo saves the record again before it writes. Failing to free the copy after that is no error. Nor is failing
to free chunks after `clear` or `resize`, which had the same mistake. If the erasure arrives, its acknowledgement does
not, and the process dies before it can undo, a restart sees the whole new order: no protocol can close that gap.

**Test.** `CutOffRearrange.ItThrowsAndChangesNothing` and `FailedRearrangeTest.*`.

**Cost.** One more round trip in each `sort` and `rearrange`. After such a failure, reads of the sequence wait for the
undo.

**Tried and failed.** Nothing.
