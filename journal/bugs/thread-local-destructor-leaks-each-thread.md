# A `thread_local` destructor leaks each thread

**Found by** an independent, model-run test of 0.4.0.

**How it showed.** Each thread whose `thread_local` destructor used a far map leaked up to 4.7 KB outside the budget.

**Cause.** The library's state for the thread had ended by then. It was made again, and nothing was left to free it.

**Fix.** A `pthread` key's destructor, which runs after all of C++'s, frees what `per_thread` made late. The line cache now uses that too.

**Test.** `PerThreadTest.StateThatALateDestructorAsksForEndsWithTheThread`.

**Cost.** None.
