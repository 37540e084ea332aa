# `rearrange` beside a push doubled owners

**Found by** an independent, model-run test of the containers.

**How it showed.** With no fault, `rearrange` threw `UsageError`. Some jobs were lost, and others came twice, with freed
payloads.

**Cause.** A push changed the sum of what the elements own, and the undo then covered only the positions at the start.

**Fix.** That of [rearrange-loses-flushed-elements-beside-push](rearrange-loses-flushed-elements-beside-push.md).

**Test.** `SequenceRaceTest.ARearrangementOfOwnersDoesNotSeeAPush`.

**Cost.** The same.

**Tried and failed.** Nothing.
