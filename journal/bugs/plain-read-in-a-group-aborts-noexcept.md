# A plain read in a group aborts a noexcept function

**Found by** a model that read the code. No release had it.

**How it showed.** A body's plain read waits long, and both its object and an earlier one change meanwhile. The exception that starts the body again ends the process.

**Cause.** Nothing kept the old value, and the body was never shown a mix of states.

**Fix.** Writers [leave old values](../reads-in-groups.md#what-a-plain-read-holds). With none, a body that will run again reads the object as it stands. As in 0.5.0, a read can still throw if the body holds a guard and must wait for a writer.

**Test.** `ReadInGroupTest.ThrowsNothingWhateverChangesWhileItWaits` and `NeverSeesHalfOfAnotherGroup`.

**Cost.** Up to 4 MiB for each heap outside the budget, while such a body runs. Its plain reads can show a mix, for example after a `clear` or a put of a key that is not local.

**Tried and failed.** Nothing.
