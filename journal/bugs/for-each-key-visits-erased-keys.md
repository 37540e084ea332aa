# `ListMap::for_each_key` visited erased keys

**Found by** an independent, model-run test of the client library.

**How it showed.** About 30 of 500 keys that the visitor had erased were still visited.

**Cause.** A scan of keys gives a whole page, and none was looked at again.

**Fix.** Each key is checked as a scan of values checks it: in local memory, and in the pool only if it may have left since the page was read.

**Test.** `UserCodeInACallTest.AListMapDoesNotVisitAKeyThatItsVisitorHasErased`.

**Cost.** A local lookup for each key. Not measured.

**Tried and failed.** The check was first put in every scan of keys. The library's own background scans would then have waited for the program's write guards, so it is a call of its own.
