# A write under a read guard starves a handover

**Found by** an independent, model-run test of handovers.

**How it showed.** Threads put under a brief read guard, and groups write the guarded entries. Each pause deadlocks until it is called off.

**Cause.** The put waited for the pause, the group for the guard, and the pause for the group.

**Fix.** A caller passes [the gate](../one-gate.md) if a writer is waiting for one of its read guards on that heap.

**Test.** `HandoverTraffic.AWriteUnderAReadGuardPassesIfAGroupWaitsForThatGuard`.

**Cost.** That of [the gate](../one-gate.md).

**Tried and failed.** Letting every holder of a read guard pass was not built. Reads are never held up, so such writers would keep coming.
