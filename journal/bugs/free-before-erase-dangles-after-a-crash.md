# Free before erase dangles after a crash

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** 500 frees, 400 ms, 500 erasures, a kill: all 500 pointers dangle. Only a comment in ptr.hpp asks for the other order.

**Cause,** from reading. A free is saved in the background after earlier writes, and does not wait for the program's next flush (include/farheap/ptr.hpp:54, src/runtime/write_back/barrier.cpp:481-500).

**Fix.** None yet. One to try: Hold frees until the next flush.
That alone cannot end it. A program need never flush, and held frees take local memory and room in the pool, so some must go early, and nothing says which still have a pointer.

**Test.** `tests/known_bugs/free-before-erase-dangles-after-a-crash`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
