# Brief updates elsewhere starve a handover

**Found by** an independent, model-run test of handovers.

**How it showed.** An idle heap cannot be handed over while four threads make updates of 5 ms to another heap or a temporary.

**Cause.** The handover waited to see each thread outside any write, and did not stop these threads.

**Fix.** [The gate](../one-gate.md) waits only for those who have entered this heap, and holds up its temporaries' writers too.

**Test.** `HandoverTraffic.EndsBesideUpdatesOfAnotherHeapAndOfATemporaryThatWriteARoot` and `HandoverTraffic.EndsThoughAGuardOnAnotherHeapOutlastsAWrite`.

**Cost.** That of [the gate](../one-gate.md).

**Tried and failed.** Nothing.
