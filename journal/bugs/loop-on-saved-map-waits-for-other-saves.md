# Loop on saved map waits for other saves

**Found by** an independent, model-run test of the core.

**How it showed.** A map is flushed, and never written again. One server of two dies, and the program makes one
unrelated object. get() works, but size() and every loop over the map throw Unavailable until a second server joins.

**Cause**, with lines as in 0.3.0: a flush does not clear the map's mark of unsaved writes, so Space::save_all
(src/runtime/heap/space.cpp:158) runs a barrier, which waits for all that the heap has queued
(src/runtime/write_back/barrier.cpp:178).

**Fix.** A barrier of the whole heap clears the mark of each container that has not been written since it began.

**Test.** `Waits.AFlushedMapIsCountedWhileOtherWritesCannotBeSaved`.

**Cost.** Two more walks over the open containers in each flush.

**Tried and failed.** Nothing.
