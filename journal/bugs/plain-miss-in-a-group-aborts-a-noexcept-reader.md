# A plain read in a group aborted a `noexcept` reader

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** A `noexcept` function read a map in a body, and the process ended. Making [plain reads a part of the group](../reads-in-groups.md) caused it.

**Cause.** The read threw the private exception that starts a body again.

**Fix.** The read catches it, lets go of the group's objects and reads past the group. The body starts again at its end, or at its next call on the group.

**Test.** `ReadInGroupTest.ThrowsNothingThroughItsReaderToStartAgain`.

**Cost.** The plain reads of a body that will run again can see a mix of states, as all plain reads could in 0.5.

**Tried and failed.** Nothing.
