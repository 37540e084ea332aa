# `accept-loss` of twenty heaps stalled the servers

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** After a power cut and a lost disk, the command kept both survivors at 100% of a core, and timed out.

**Cause.** Since the fix for thousands of heaps, each waiver checked the heap's record once for every copy.

**Fix.** The record is read only for a missing copy, which needs it.

**Test.** Only the case's script, since nothing but the time differs.

**Cost.** None.

**Tried and failed.** Nothing.
