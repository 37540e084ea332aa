# A child finishes its parent's batches

**Found by** a program that forked in a batch's function. No release had it.

**How it showed.** When the function returned in the child, `poll` went on to call those of the other finished batches. Each reply would go out twice.
A visitor's child went on with its parent's turn, and could not leave the destructor.

**Cause.** `poll` checked for a fork only before and after its loop over the batches.

**Fix.** A child is given no finished batch, so its `poll` throws `Forked` at once. It also leaves the turn's fetches and upkeep alone.

**Tests.** `PipelineEndingTest.AChildCallsNoneOfItsParentsFunctions` and `AVisitorsChildLeavesTheDestructor`.
