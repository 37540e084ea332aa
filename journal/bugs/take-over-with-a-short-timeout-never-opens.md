# A takeover with a short timeout never opens

**Found by** an independent, model-run test of handovers.

**How it showed.** The owner is paused. A program with a timeout of 1 s or less never takes the heap over, and each try fences the owner.

**Cause.** The leader waits a second for a deposed owner to hang up, and each new taker started that second again.

**Fix.** The second counts from when that owner was first told.

**Test.** `Ownerships.TakeoversThatGiveUpShareThatSecond`.

**Cost.** None.

**Tried and failed.** Nothing.
