# Free before erase dangles after a crash

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 500 frees, 400 ms, 500 erasures, a kill: all 500 pointers dangle. Only a comment in ptr.hpp asks for the other order.

**Cause,** from reading. A free is saved in the background after earlier writes, and does not wait for the program's next flush (include/farheap/ptr.hpp:54, src/runtime/write_back/barrier.cpp:481-500).

**Fix.** It is narrowed, and cannot be ended: [the order of plain pointers](../plain-pointers.md). A free now waits for a flush, a need for room, or until it is 10 s old.

**Test.** `PlainPointersTest.AFreeWaitsForThePointersErasure`, and `LimitAFreeThatIsSavedBeforeThePointersErasureDangles` for what is left.

**Cost.** The room of a free that is not flushed returns 10 s later, or up to a minute.

**Tried and failed.** Waiting for a pause in the frees did nothing for a program that never pauses.
