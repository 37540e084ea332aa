# Many moved fields still save a young free

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** The same follows a single free, if the program moves that many owning fields before it erases the pointer.

**Promises.** CORE-4 and OWN-4: no flush that the library starts by itself saves a free before the erasure
that may follow it within 10 s.
A program frees ONE object, pops 30,000 jobs that have an owning field, erases the object's pointer, and crashes, all within
10 s. It never flushes, and writes a few MiB. The restart finds the pointer, and its object is gone.

**Cause.** The barrier that moves start now sets young frees aside, but the erasures of the marks, and the popped objects' frees,
join the same held list. Barrier::tick starts a whole flush when that takes a 32nd of the budget.
The jobs here are moved to another queue, so nothing else is freed. The control's jobs have plain pointers.

**A fix to try.** Keep the marks' erasures apart from plain frees, and release them once the writes are saved.

**Fix.** None yet.

**Tried and failed.** [Deferred frees](../deferred-frees.md) made this script hold, but brought in a loss, and were taken out.

**Test.** `tests/known_bugs/many-moved-fields-still-save-a-young-free`, which is expected to fail.
