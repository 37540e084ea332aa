# Pipeline visits of one key change places

**Found by** the model that put a loop's writes in order.

**How it showed.** A pipeline's update of a key can take effect after the same thread's later `loop.put` of it.

**Cause,** from reading. A visit whose object is remote is put off, or becomes a task (src/runtime/pipeline/errands.cpp, stragglers.cpp), and a later visit or put that finds the object local overtakes it.

**Fix.** None yet. One to try: Keep a line for each key that has a visit put off, as LoopDriver does for its writes.

**Test.** `tests/known_bugs/pipeline-visits-of-one-key-change-places`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
