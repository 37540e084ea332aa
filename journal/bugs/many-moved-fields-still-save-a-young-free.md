# Many moved fields still save a young free

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A pointer dangled after a single free, since the program had moved many owning fields before it erased the pointer.

**Promises.** CORE-4 and OWN-4: no flush that the library starts by itself saves a free before the erasure
that may follow it within 10 s.
A program frees ONE object, pops 30,000 jobs that have an owning field, erases the object's pointer, and crashes, all within
10 s. It never flushes, and writes a few MiB. The restart finds the pointer, and its object is gone.

**Cause.** The barrier that moves start now sets young frees aside, but the erasures of the marks, and the popped objects' frees,
join the same held list. Barrier::tick starts a whole flush when that takes a 32nd of the budget.
The jobs here are moved to another queue, so nothing else is freed. The control's jobs have plain pointers.

**Fix.** When the list is long, the marks' erasures go ahead of a young free, once the writes are saved. The popped objects' frees wait as [deferred frees](../deferred-frees.md). It is still open if the freed object has owning fields, as that entry explains.

**Test.** `LongListTest.OfMarksAndOwnedObjectsSavesNoYoungFree`, which fails without the fix. The script held on the fixed build.

**Cost.** The barrier that lets marks go saves the heap's writes, as it does when no free is young.
