# A write in a temporary's update starves a handover

**Found by** an independent, model-run test of handovers.

**How it showed.** One thread puts to a root inside brief updates of a temporary or of another heap. The heap is never handed over.

**Cause.** Any write pin let its holder through the pause, which never held up the outer update.

**Fix.** Only a caller who is inside this heap's gate passes it. See [the gate](../one-gate.md).

**Test.** `HandoverTraffic.EndsBesideUpdatesOfAnotherHeapAndOfATemporaryThatWriteARoot`.

**Cost.** That of [the gate](../one-gate.md).

**Tried and failed.** Nothing.
