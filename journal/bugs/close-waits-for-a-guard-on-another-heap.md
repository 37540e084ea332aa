# Close waits for a guard on another heap

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** With 65 heaps open, `close()` of an idle one can throw `Unavailable` for a guard on another.

**Cause,** from reading. From the 64th on, gates share one bit (src/runtime/interface/heap_gate.cpp:14).

**Fix.** Such a gate has a number, and a caller lists those that it is inside.

**Test.** `LastFlush.OfACloseWaitsOnlyForGuardsOnItsOwnHeapHoweverManyAreOpen`.

**Cost.** Two uncontended locks for each write to the 64th heap or a later one.

**Tried and failed.** Nothing.
