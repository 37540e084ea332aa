# Close waits for a guard on another heap

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** With 65 heaps open, `close()` of an idle one can throw `Unavailable` for a guard on another.

**Cause,** from reading. From the 64th on, gates share one bit (src/runtime/interface/heap_gate.cpp:14).

**Fix.** None yet. One to try: have a caller keep a small list of the gates that it is inside, for those that have no bit of their own.

**Test.** `tests/known_bugs/close-waits-for-a-guard-on-another-heap`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
