# A loop's call stopped midway with its thread, and nobody was told

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** A service joined its thread and then destroyed the `Loop`. 62 transfers had a debit and no credit, with status 0.

**Cause.** A thread's end abandons its tasks, and the loop took them for ended.

**Fix.** Such a call fails with `OutcomeUnknown`, which is reported if nobody takes it. The guide and the example poll until nothing is in progress before the thread ends.

**Test.** `UnseenFailureTest.ACallThatEndsWithItsThreadIsReported`.

**Cost.** None. The call is still cut short, as by a crash. Only a group makes its steps whole.

**Tried and failed.** Running the calls to their end as the thread ends was rejected without being built. The library's hook runs among the thread's destructors, after the program's newer `thread_local` objects and the thread's stack have gone, so a body could use freed memory.
