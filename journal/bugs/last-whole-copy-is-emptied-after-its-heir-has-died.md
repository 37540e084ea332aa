# The last whole copy was emptied after its heir had died

**Found by** an independent, model-run test of the pool under faults.

**How it showed.** A forgotten server returned to a lost shard. One new member pulled its copy and died, and the other was paused.
The leader still had the returned server erase its copy, to join empty. The heap was gone.

**Cause.** With no spare server, a returned copy was erased on the strength of a single other.

**Fix.** It joins with its data once the other member has pulled all of that, so that the two end up equal. If this leader has not
seen such a pull, it orders one. A copy is erased only beside two others. Where only the failed member may pull, and an operator has
forgotten it, that member's copy is the one to be emptied.

**Test.** `ReturnedLastCopy.*`, `Judge.NeitherOfTwoReturnedCopiesIsErasedForAForgottenMember`.

**Cost.** Saving may wait for one more pull of the shard. Not measured.

**Tried and failed.** Releasing the copy, so that its server pings the heir first, was ruled out on paper: the heir can die just after
the ping. Waiting for an operator wherever no pull had been seen left a simulated pool stalled. Emptying a forgotten member at once
failed five seeds in 5,000, so that now waits until the other member has outlived it, and a server is there to join.
