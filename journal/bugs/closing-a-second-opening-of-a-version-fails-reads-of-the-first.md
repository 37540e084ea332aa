# Closing a second opening of a version fails reads of the first

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** One process had a version open twice. Closing the later made reads by `Ptr` under the earlier throw "is closed". It also ended the earlier one's metrics.

**Cause.** A `Ptr` names only its heap, and led to the latest opening. A read that was under way there failed when that closed.

**Fix.** Pointers stay with a version's first opening. If the program closes that while another is open, its containers, scratch heap and metrics end, and the rest is kept until the last closes. See [the decision](../readers-never-write.md).

**Test.** `Readers.OfOneVersionCloseInAnyOrderWhileAPointerIsRead`, `PassTheirPointersToAnOpeningWithOtherOptions`, and `ServingTest.AVersionIsServedAfterASecondOpeningOfItHasClosed`.

**Cost.** The opening that is kept holds its runtime, and its place among the version's readers.
