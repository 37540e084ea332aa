# Reading a frame after a subinterpreter crashes

**Found by** an independent, model-run test of what the code assumes of other software.

**How it showed.** Once the process had had a subinterpreter, `pa.table(frame)` killed it.

**Cause.** `PyGILState_Check` then says yes for good, so the stream released a GIL that it did not have.

**Fix.** It compares the running thread state with this thread's own.

**Test.** `test_a_frame_can_be_read_after_a_subinterpreter`.

**Cost.** None.
