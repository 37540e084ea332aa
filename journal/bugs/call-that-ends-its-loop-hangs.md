# Call that ends its loop hangs

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A call that destroys its `Loop` waits for ever.

**Cause,** from reading. ~Loop waits for all its calls, and so for its own caller (src/runtime/pipeline/loop_driver.cpp:164).

**Fix.** None yet. One to try: Put off the end.

**Test.** `tests/known_bugs/call-that-ends-its-loop-hangs`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
