# Pointer into another heap dangles after a crash

**Found by** an independent, model-run test of the core, with a record of calls.

**How it showed.** A flushed `Ptr` to another heap's new object dangles after a crash.

**Cause,** from reading. Ptr::free holds the erasure for a barrier of the object's heap alone (Barrier::hold_erasure, barrier.cpp), and Barrier::tick starts that by itself after 200 ms. The other heap's erasures stay local. By reading, `make` has the same gap: a flush of the map's heap does not wait for the object's first copy.

**Fix.** While another heap may hold plain pointers, `make` waits until its object is saved, and a free waits for that heap's writes: [the order of plain pointers](../plain-pointers.md).

**Test.** `PlainPointersTest.AFreeFollowsTheErasureOfAnotherHeapsPointer` and the tests after it.

**Cost.** A round trip for each such `make`. Nothing in a process with one heap.

**Tried and failed.** Nothing else was built.
