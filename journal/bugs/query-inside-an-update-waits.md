# A query inside an update of its vector waits

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** It threw `Unavailable` after 30 s.

**Cause.** It waited for its own caller's write.

**Fix.** It throws `UsageError` at once, as that of a map does.

**Test.** `QueryInUpdateTest.IsRefusedAtOnce`.

**Cost.** None.

**Tried and failed.** Nothing.
