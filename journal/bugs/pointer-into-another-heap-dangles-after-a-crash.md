# Pointer into another heap dangles after a crash

**Found by** an independent, model-run test of the core, with a record of calls.

**How it showed.** A flushed `Ptr` to another heap's new object dangles after a crash.

**Cause,** from reading. Ptr::free holds the erasure for a barrier of the object's heap alone (Barrier::hold_erasure, barrier.cpp), and Barrier::tick starts that by itself after 200 ms. The other heap's erasures stay local. By reading, `make` has the same gap: a flush of the map's heap does not wait for the object's first copy.

**Fix.** None yet. One to try: Release held frees only after a barrier of each of the process's heaps that has unsaved writes. Have a heap's ordinary copies wait for the other heaps' earlier first copies. Or refuse a plain Ptr of another heap at the store.
The first two let one pool's outage, or a write guard on one heap, stop every other heap's flush. The last refuses what the manual offers.

**Test.** `tests/known_bugs/pointer-into-another-heap-dangles-after-a-crash`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
