# An exit handler hangs on the exiting thread's read guard

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** After `exit(0)` under a read guard, an exit handler that writes that key hangs, and unflushed writes
are lost.

**Cause.** exit ends the thread's Scheduler first, and PinTable::abandon_writes (src/runtime/memory/pin_table.cpp:121)
skips read pins. The destructor gets a second Scheduler (src/base/per_thread.hpp), and waits for the reader as for
another thread.

**Fix.** Whoever finds an abandoned pin in the way revokes it, whether it is for reading or writing. The exiting thread
does so at once. Another thread does after a second, since a handler may be about to release the pin, or may be joining
that thread.

**Test.** `ExitHandlerTest.EndsStaticGuardsAndPassesThoseThatNeverEnd`.

**Cost.** Another thread that wants the object waits that second.

**Tried and failed.** Nothing.
