# A child that unwinds from a batch hangs

**Found by** an independent, model-run test of the library beside a program's own settings.

**How it showed.** A program forked in the visitor of `for_each_batch`. The child threw or returned, and waited for ever.

**Cause.** The run waited for its helper threads, which a child lacks.

**Fix.** An inherited run throws after each callback, takes no lock, and is never destroyed.

**Test.** `CallersStateTest.AChildThatReturnsFromACallbackIsThrownForked`.

**Cost.** None.
