# A child that unwinds from a batch hangs

**Found by** an independent, model-run test of the library beside a program's own settings.

**How it showed.** A program forked in the visitor of `for_each_batch`. The child threw or returned, and waited for ever.

**Cause.** The run waited for its helper threads, which a child lacks.

**Fix.** An inherited run throws after each callback, takes no lock, and is never destroyed.

**Test.** `CallersStateTest.AChildThatReturnsFromACallbackIsThrownForked`. The same steps hang on 0.7.0. A first version, through `for_each_batch` on a small frame, passed without the fix.

**Cost.** None.
