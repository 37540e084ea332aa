# An exit deadlocked writers that share a mutex

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** One thread takes a mutex inside an `update`, and another holds it around a `put`. An exit took the whole timeout, had status 74, and lost earlier writes. The gate caused it: 0.5.0 held.

**Cause.** The gate parked the put with the mutex held, so the update never ended, and the flush could not have its object.

**Fix.** While an exit drains, a caller that has waited 50 ms at the gate is let in.

**Test.** `LastFlush.OfAnExitLetsInAWriterWhoseMutexAnUpdateNeeds`.

**Cost.** Beside threads whose calls each take over 50 ms, an exit can use its whole second to drain. A queue of over about 20 threads on that mutex can still outlast it.

**Tried and failed.** Opening the gate and shutting it again was rejected: a busy program is in the same state each time.
