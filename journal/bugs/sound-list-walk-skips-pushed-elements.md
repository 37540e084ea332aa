# A walk past losses skipped pushed elements

**Found by** an independent, model-run test of `List::for_each_sound`. No release had it.

**How it showed.** A list began with an inserted element, which was lost. The walk then skipped all but the last few, though the manual promised every pushed one.

**Cause.** The search by ID began only above an element that was pushed at the back, for fear of what an unfinished `clear` may have left.

**Fix,** in part. A list that was new, or whose nodes were counted when it was opened, has no such remains, and is searched from its lowest ID. The manual gives the limit for a later opening.

**Test.** `LostListNodes.AListThatWasOpenBeforeTheLossMayStartInAnyWay`. `LostListNodes.KnownBug*` shows what remains, which [a new heap format could fix](../limits.md#what-fell-and-is-still-open).

**Cost.** That search reads every ID that was popped or erased, too.

**Tried and failed.** Nothing.
