# A walk past losses skipped pushed elements

**Found by** an independent, model-run test of `List::for_each_sound`. Release 0.6 has the last two cases.

**How it showed.** A list that began with a lost, inserted element gave only its last few. An opening after the loss skipped what `push_front` had added.
If the summary or the mark was lost too, as for five lists in nine when a third of the shards goes, the walk stopped at the first loss.

**Cause.** Beyond a loss the walk looks for nodes by ID. Only the summary, which has no mirror, said which IDs were in use. Nothing said which of them an unfinished `clear` had left behind.

**Fix.** Node 0 keeps both ranges. It already had mirrors, every push already wrote it, and a `clear` takes effect by writing it, so the ranges cannot disagree with the links.
Release 0.6 would clear a list and leave them stale, so they make the heap format 7. A list that has only grown at the back needs neither: all its IDs lie between its first and its last.

Three more faults had the same root, that the walk assumed a rebuilt list.

- After a crash, a neighbour's link may lead to an element only by way of a new node. The walk took that for proof that the element was gone. It now follows the links until they reach it, pass it or are lost.
- A rebuild began again at the first ID, among what a `clear` had left. It now keeps the stored range.
- A rebuild beside a lost shard freed no strays, since it could not count. It now frees those of the sound shards.

**Tests.** `SoundWalkTest` takes what real lists store, mixes the versions as a crash may, and loses 0 to 90% of the nodes: 36,000 walks of 120 histories. `LostLists.*` does the like with real servers.
They and `LostListNodes.ALaterOpening*` fail without the fix.

**Cost.** 32 bytes in node 0 and its mirrors, and a copy of them in each push. The search reads every ID between two elements, even those that were erased. A heap with such a list cannot go back to 0.6.

## What no fix can remove

| Case | Why |
|---|---|
| A list that only 0.6 or earlier has changed, and that is opened after the loss, has elements from both `push_front` and `push_back`. Those between the innermost known ones are skipped. So are some if an inserted element at its end is lost. | Take the IDs -3 to 4, and lose -2, -1, 2 and 3. Either all eight were pushed, or -1 to 2 were pushed and cleared, a crash cut the freeing short, and the others came later. Nodes 0 and 1 and the end hold the same bytes in both. A surviving summary decides it if its size shows that nothing was ever erased. |
| An element whose erasure no flush confirmed may be shown after a crash, if the nodes that bypass it are lost. | Its own node is the same whether or not those were saved. Any crash may undo such an erasure. |
| Inserted elements between two losses are skipped. | Only their neighbours' links had their place. |

## Two ways to show a cleared element

The fix's author suspected both, and a second model showed each with a test. All need a `clear` by release 0.6 that was cut short. `ListsThatAnEarlierReleaseCleared.*` failed before.

| Way | Fix |
|---|---|
| A rebuild beside a lost shard began again at the first ID. Pushes passed over that shard's IDs, so when it returned, its cleared nodes lay among the new ones. | An opening that cannot count, and finds no ranges, leaves a gap of 2⁵⁶ IDs on each side that has none in use. The gap stays doubtful. So a `push_back` to such an empty list raises the format too. |
| With the format's record and its four mirrors lost, 0.6 opens the heap, and its `clear` leaves the ranges stale. | They are not trusted if the list is empty, or if an end's ID lies outside them. |

Erasing each ID that a push passes over was the first plan. But a lost shard keeps its tombstones, and gives up its old copies when they fill it.
Stale ranges still pass if 0.6 has left only inserted elements at the ends, or has itself used the IDs again. Both need 0.6 to run on a heap that refuses it while whole.

## Other designs

| Design | Why not |
|---|---|
| Commit c65ac7c2: the cleared range in node 0, and its checksum hidden in the summary, which any change by 0.6 broke | It needed no new format, and its five tests passed. But by reading, a summary and mark that return stale could show a cleared element, and it did nothing for a lost summary. The next commit took it out. |
| Mirrors for the summary and the mark (on paper) | This was the plan. It adds four copies to each first change after a flush, and the summary is out of date after a crash, just when it is needed. |
| A copy of the links beside the ranges, which a change by 0.6 would outdate (on paper) | It needs no new format. But 0.6 uses IDs again after a crash, and can so come back to the same links, with a `clear` in between. |
| A scan for the sound IDs (on paper) | It must save first, which a pool with one server cannot, and it cannot tell what a `clear` left. |
