# A crash undid what a flush had confirmed after a failed `rearrange`

**Found by** an independent, model-run follow-up of suspected bugs.

**How it showed.** `rearrange` threw `Unavailable`, a later flush succeeded, and a restart showed another order.

**Cause.** The record of the undo copy was still in the pool. Writes finished a pending undo, but a flush did not.

**Fix.** A flush makes a restart agree with what readers will see: it saves the record of a copy that is armed, and
erases that of one that is not. It never waits for a later rearrangement, whose callback may be the one that flushes.

**Test.** `CutOffRearrange.ARestartSeesWhatTheNextFlushConfirmed` and `FailedRearrangeTest.*`.

**Cost.** One more round trip in that flush.

**Tried and failed.** Having the flush write the copy back. A copy that could not be read then failed every flush of
the heap.
