# A handover loses pushes that returned

**Found by** an independent, model-run test of handovers.

**How it showed.** One thread pushes to a `Vector`, now and then from inside another object's `update`. After about one handover in ten, the last pushes are missing, and the old process exits with 0.

**Cause.** The usual push takes no pin, so nothing holds it up. A flush sent pushes the slow way only when it published the sequence, and not at its snapshot, and it drops the lock in between.
A push inside an `update` opened the fast way again just before the last flush.

**Fix.** The snapshot closes the fast way.

**Test.** `HandoverTraffic.APushDuringTheLastFlushIsSavedOrRefused`.

**Cost.** At most one more slow push for each flush.

**Tried and failed.** Nothing.
