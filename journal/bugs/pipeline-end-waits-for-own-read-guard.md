# A pipeline's end waited for its own read guard

**Found by** an independent, model-run test of the fix to a pipeline's wait.

**How it showed.** `wait` threw `UsageError`, and the destructor then waited out the timeout for the same guard.

**Cause.** Only `wait` looked for that cycle.

**Fix.** The destructor expires those batches. An unmade update is reported as any other.

**Test.** `SelfWaitTest.NorDoesItsDestructor`.

**Cost.** None.

**Tried and failed.** Nothing.
