# Second loop over scan gives only last chunk

**Found by** an independent, model-run test of the client library.

**How it showed.** A second loop over a named `scan()` gave 1,808 of 10,000 elements.

**Cause.** `begin()` started at whichever chunk was in the buffer.

**Fix.** It starts again if the last pass reached the end, and otherwise throws `UsageError`, since the two would share a buffer.

**Test.** `HandlesTest.AScanStartsAgainOnlyOnceItHasEnded`.

**Cost.** None known.

**Tried and failed.** Nothing.
