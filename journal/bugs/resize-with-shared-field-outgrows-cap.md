# A `resize` with a shared field outgrows the cap

**Found by** an independent, model-run test of the client library.

**How it showed.** `resize(3'000'000, value)`, where the value has a `SharedField`, takes about 120 B for each element outside the budget, and the program is killed at a cap of 128 MiB. Growing in steps of 10,000 fits.

**Cause.** So that it can be undone, the call keeps one change open, which lists a claim and a mark for each copy.

**Fix.** Open writes mark an object once for its count, however often that changes. Past 1,024 claims, a change counts the copies of
each shared field and no longer lists them. If it is undone, the background takes them off the count in one step.

**Test.** `SequenceMemoryTest.AResizeKeepsNoRecordOfEachSharedField` and `AResizeThatThrowsLeavesASharedObjectItsOldOwners`.

**Cost.** One more lookup in a hash set for each change of a count.

**Tried and failed.** Ending the copies' claims one by one when the change is undone. In an outage, each could wait for a timeout of its own.
