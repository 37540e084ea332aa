# Reading loop throws beside writer

**Found by** an independent, model-run test of the client library.

**How it showed.** `for (const auto& x : v)` threw `UsageError` beside a writer.

**Cause.** A named proxy refused to read an element that had changed since it was made.

**Fix.** An iterator gives a copy.

**Test.** `NamedElementTest.AReadingLoopNeverThrowsBesideAWriter`.

**Cost.** None known.

**Tried and failed.** Nothing.
