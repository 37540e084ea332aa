# A handover makes cache hits wait for the pool

**Found by** an independent, model-run test of handovers.

**How it showed.** `Cache::get` of a local entry takes 405 ms during a handover, on a pool that is delayed by 400 ms.

**Cause.** An entry's first hit marks it with `write_if_local`, which waited out the pause.

**Fix.** `write_if_local` gives nothing while [the gate](../one-gate.md) is shut, so the cache records the use later.

**Test.** `HandoverTraffic.ACachesFirstHitDoesNotWait`.

**Cost.** None.

**Tried and failed.** Nothing.
