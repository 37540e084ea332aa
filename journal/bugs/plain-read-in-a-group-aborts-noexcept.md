# A plain read in a group aborts a noexcept function

**Found by** a model that read the code. No release had it.

**How it showed.** A body's plain read waits long, and both its object and an earlier one change meanwhile. The exception that starts the body again ends the process.

**Cause.** Nothing kept the old value, and the body was never shown a mix of states.

**Fix,** in part. Writers [leave old values](../reads-in-groups.md#what-a-plain-read-holds). With none, the read still throws.

**Test.** `OvertakenBodyTest.ReadsOldValuesAndThrowsNothing` and `ReadInGroupTest.NeverSeesHalfOfAnotherGroup`. `OvertakenBodyTest.KnownBug*` shows what remains.

**Cost.** Up to 4 MiB outside the budget and a quarter of it, while such a body runs.

**Tried and failed.** Reading the object as it stands [gave wrong answers](body-sees-a-mixed-state-past-4-mib.md). A read that has no right value to return can only throw or never return,
so a whole fix needs every old value kept, even those of a cleared map that is larger than the budget.
