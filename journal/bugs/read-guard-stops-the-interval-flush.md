# A read guard stops the interval flush

**Found by** an independent, model-run test of the library.

**How it showed.** One thread keeps a read guard on an owned object, and another replaces its owner. From then on `flush_interval` saves nothing, in any container.

**Cause.** Each interval flush first waited for the pending frees, and one of those waited for the guard.

**Fix.** It saves without waiting for them. They go with a later flush. A handover also saves once before it waits for frees.

**Test.** `HandoverTraffic.AnIntervalFlushGoesOnBesideAFreeThatWaitsForAGuard`.

**Cost.** A crash can leak the objects whose frees were in progress at the last interval flush.

**Tried and failed.** Nothing.
