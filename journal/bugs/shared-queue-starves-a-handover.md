# A shared queue starves a handover

**Found by** an independent, model-run test of handovers.

**How it showed.** 16 threads pop and push at one end of a `Queue`. Asking for the heap throws `HeapInUse`.

**Cause.** A thread that slept in line for the queue's lock did not count as in a change. It woke during the last flush, and spoilt the try.

**Fix.** A caller enters [the gate](../one-gate.md) before it waits for the lock, so the line drains first.

**Test.** `HandoverTraffic.EndsBesideThreadsThatShareOneEndOfAQueue`.

**Cost.** That of [the gate](../one-gate.md).

**Tried and failed.** Nothing.
