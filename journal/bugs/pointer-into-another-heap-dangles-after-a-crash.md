# Pointer into another heap dangles after a crash

**Found by** an independent, model-run test of the core, with a record of calls.

**How it showed.** A flushed `Ptr` to another heap's new object dangles after a crash.

**Cause,** from reading. Ptr::free holds the erasure for a barrier of the object's heap alone (Barrier::hold_erasure, barrier.cpp), and Barrier::tick starts that by itself after 200 ms. The other heap's erasures stay local. By reading, `make` has the same gap: a flush of the map's heap does not wait for the object's first copy.

**Fix.** A batch with a pointer into another heap waits for that heap's new objects, and a free waits for the other heaps' writes: [the order of plain pointers](../plain-pointers.md).

**Test.** `PlainPointersTest.AFreeFollowsTheErasureOfAnotherHeapsPointer` and the tests after it.

**Cost.** A search of each copy, while another heap has unsaved new objects.

**Tried and failed.** `make` first waited for its round trip, which made it a hundred times slower.
