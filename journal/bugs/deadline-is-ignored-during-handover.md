# A deadline is ignored during a handover

**Found by** an independent, model-run test of handovers.

**How it showed.** A `loop.put` with a deadline of 5 ms takes 0.8 s or more, and dropping one blocks the thread for 1.6 s.

**Cause.** The wait for the pause had no end, and only a wait that has one is cut short.

**Fix.** There is one wait at [the gate](../one-gate.md), and it ends at the caller's deadline.

**Test.** `HandoverTraffic.AWriteThatWaitsKeepsItsDeadline`.

**Cost.** None.

**Tried and failed.** Nothing.
