# Earlier view counts entries after clear returned

**Found by** an independent, model-run test of the library's calls.

**How it showed.** After a `clear` that ended in the background, an earlier view counted most of the cleared rows.

**Cause.** Only `HashMap::space()` waited for the clear, and the view had called it when it was made.

**Fix.** Each query and agent call waits at its start.

**Test.** `CutOffMapOfOwners.ShowsNoPartOfAClearToAnEarlierView`.

**Cost.** None.

**Tried and failed.** Nothing.
