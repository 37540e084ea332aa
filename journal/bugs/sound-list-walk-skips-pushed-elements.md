# A walk past losses skipped pushed elements

**Found by** an independent, model-run test of `List::for_each_sound`. No release had it.

**How it showed.** A list began with an inserted element, which was lost. The walk then skipped all but the last few, though the manual promised every pushed one.

**Cause.** The search by ID began only above an element that was pushed at the back, for fear of what an unfinished `clear` may have left.

**Fix,** in part. A list that was new, or whose nodes were counted when it was opened, has no such remains, and is searched from its lowest ID. The manual gives the limit for a later opening.

**Test.** `LostListNodes.AListThatWasOpenBeforeTheLossMayStartInAnyWay`. `LostListNodes.KnownBug*` shows what remains, which [a new heap format could fix](../limits.md#what-fell-and-is-still-open).

**Cost.** That search reads every ID that was popped or erased, too.

**Tried and failed.** Commit c65ac7c2 needed no new format, and the next commit took it out. A `clear` wrote its range of IDs into node 0, and the summary hid a checksum of that range in
`next_middle_id`, which any change by 0.6 broke. Its five tests of losses passed. But by reading, a summary and mark that return stale could then show a cleared element, and a crash in a flush a popped one.
That trades a typed error for a wrong answer. It also left the larger gap: if the summary or the mark is lost too, as by arithmetic for five lists in nine when a third of the shards goes, the walk stops at the first loss.
One new heap format could mirror both records and store the range.
