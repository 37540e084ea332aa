# A list's `front()` and `remove_if` threw beside pops

**Found by** an independent, model-run test of the containers.

**How it showed.** They threw `NotFound` on a list that was never empty.

**Cause.** Each used an iterator of its own, whose element another thread could erase.

**Fix.** `front()` and `back()` look again unless the node that they have pinned is the outermost. `remove_if` has a
cursor that an erasure moves on, so it sees no element twice.

**Test.** `SequenceRaceTest.AListThatIsNeverEmptyAlwaysHasEnds` and `RemoveIfGoesOnWhenItsElementIsPopped`.

**Cost.** An erasure takes one more uncontended lock.

**Tried and failed.** Nothing.
