# Updates of a hot key starve its readers

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A thread that keeps updating one key can starve its readers until they throw `Unavailable`.

**Promise.** B7 and CORE-35. A query has 200 us, and a call throws Unavailable only if "a guard did not end in time"
(docs/reference/library.md). No fault, and the key is local throughout.
One thread keeps updating one key through a pipeline. Each update takes 50 us. Another thread's get of that key waits for
many seconds. At times that is the whole timeout, and it throws "a guard or an update has kept this object for 30s".
WAY=plain shows the same with HashMap::update. With three such pipelines and a timeout of 5 s, their own batches failed
too. Visitors of 2 us then still held a get up for 3 s.
Cause (from reading):
a waiter only polls for a moment at which the object is free, and sleeps for 2 to 50 ms between looks
(CoreSpace::wait_for_pin, src/runtime/heap/space_pin.cpp, and back_off, src/runtime/tasks/scheduler.cpp). It marks the
entry kAskedFor, but PinTable::try_write takes the lock again at once, and clears the mark.
The control updates another key.

**A fix to try.** A writer that ends on an entry that was asked for leaves it to the waiters, as ChunkTurns does for sequences.

**Fix.** None yet.

**Test.** `tests/known_bugs/updates-of-a-hot-key-starve-its-readers`, which is expected to fail.
