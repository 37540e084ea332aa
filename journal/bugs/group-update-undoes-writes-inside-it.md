# A group's update undid writes inside its callback

**Found by** an independent, model-run test of the client library.

**How it showed.** A transfer from an account to itself kept the debit and lost the credit.

**Cause.** The callback gets a copy, which was stored over whatever had written the entry meanwhile.

**Fix.** The update compares the entry before and after the callback. If it has changed, the whole group throws `UsageError`, even if the body catches that.

**Test.** `BorrowedKeyTest.AGroupFailsIfAnUpdateWritesItsOwnEntryAnotherWay` and `UserCodeInACallTest.AGroupFailsIfAnUpdateWritesItsObjectThroughAReference`.

**Cost.** Two more lookups and one more copy for each `group.update`. Not measured.

**Tried and failed.** A mark on the entry, tested by each write, was considered. It would miss a write through an earlier `group.write` reference, and keys of an `OrderedMap` that are equivalent but differ in bytes.
