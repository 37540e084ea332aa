# A walk past losses skipped pushed elements

**Found by** an independent, model-run test of `List::for_each_sound`. Release 0.6.0 had the second half.

**How it showed.** A list began with an inserted element, which was lost. The walk then skipped all but the last few, though the manual promised every pushed one.
Once that was fixed, an opening after the loss still skipped the elements from `push_front`.

**Cause.** The search by ID began only above an element that was pushed at the back, for fear of what an unfinished `clear` may have left.
Only a count of the nodes could rule that out, and a lost shard cannot be counted.

**Fix.** An owner knows that there are no remains if the list is new, or it has counted the nodes, or a rebuild has freed the strays. A `clear` widens the doubt to the IDs used so far, and writes that range into node 0,
which has mirrors. Each summary then has [a seal](../../docs/internals/heap-format.md#lists-and-caches): a checksum of itself and the range, in the next ID for an insertion. An opening that cannot count believes a seal that matches,
and searches all IDs outside the range. Any change by 0.6.0 breaks the seal, but for a chance of 2⁻³², and the walk is then as careful as before.

**Options,** all on paper but the last.

| Option | Why not |
|---|---|
| Heap format 7 | Every heap with a list would shut out 0.6.0. |
| A longer summary, which 0.6.0 would cut short | It refuses a summary of another size. |
| A `clear` moves to fresh IDs | A `clear` by 0.6.0 does not, and nothing shows which one it was. Its walk would also take the new front IDs for back ones. |
| A record that 0.6.0 frees as a stray | It frees none while a shard is lost, so the record could outlive its `clear`. The record may be lost too, and costs 0.6.0 a walk of the list. |
| The range in node 0, with a copy of the summary | After a rebuild 0.6.0 uses IDs again, and can come back to the same summary with remains inside. |
| The seal | Chosen. A rebuild leaves the next ID 2³² insertions short of it. |

**Test.** `LostLists.*`, with clears that free nothing, a rebuild, pops, erasures, and the records that 0.6.0 writes for a `clear`. Five of them fail without the fix. `LostListNodes.AListThatWasOpenBeforeTheLossMayStartInAnyWay` has the first half.

**Cost.** The search reads every ID that was popped or erased, too. Node 0 grows by 16 bytes at the first `clear`. An opening that inserts in the middle, or follows a broken seal, uses up to 2³³ of the 2⁶² IDs for insertions.

**Still open.** The summary and its mark have no mirrors. If either is lost, as for about five lists in nine when a third of the shards are, a later opening stops at the first loss (`LostLists.KnownBug*`).
Release 0.6.0 would not keep such mirrors current, so they need a new heap format. A rebuild while a shard is lost frees no strays, and leaves the list with no seal until it can be counted.
