# A crash undid what a flush had confirmed after a failed `rearrange`

**Found by** an independent, model-run follow-up of suspected bugs.

**How it showed.** `rearrange` threw `Unavailable`, a later flush succeeded, and a restart showed another order.

**Cause.** The record of the undo copy was still in the pool. Writes finished a pending undo, but a flush did not.

**Fix.** A flush finishes it first. It waits only for the undo, and not for a later rearrangement, whose callback may be
the one that flushes.

**Test.** `CutOffRearrange.ARestartSeesWhatTheNextFlushConfirmed` and `FailedRearrangeTest.AFlushFinishesTheUndo`.

**Cost.** That flush also writes the copy back.

**Tried and failed.** Nothing.
