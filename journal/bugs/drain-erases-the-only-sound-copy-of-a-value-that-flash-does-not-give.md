# A drain erases the only sound copy of a value that flash does not give

**Found by** an independent, model-run test of [the search for unreadable values](checkpoint-leaves-out-an-unreadable-value.md), in 3 of 3 runs. What follows is its account.

**How it showed.** Reads of twelve pages of one server's flash failed, and another server died. The repair went on without those values, which were still sound in the first server's `data_dir`. A drain of that server said that it held nothing, and the values were gone for good. A move to added servers did the same. If the pages recovered and the server was restarted before the drain, nothing was lost.

**Cause.** Only a checkpoint's 30th try searches `data_dir`. A pull never asks for that, so after 20 s the fill goes on without the value, and the leaver's copy is dropped with its files.

**Fix.** A pull that meets a read error on flash lists the value in `WantedValues`, and any worker searches the files for it and mends memory. A fill already ends by asking its source for a stretch around each such value. The source now refuses that with `kBehind` until the search has ended, so the fill's 20 rounds stand still. It gives up after a whole search without the value, or 30 that failed, a second apart. Nobody waits for a disk that has been given up.

| Option | Verdict |
|---|---|
| Only search, within the fill's 20 rounds | A search of a long log can take longer. |
| Tell the puller in a new message | The refusal does that, with no change to the protocol. |
| Refuse the fill's ordinary pages too | The fill would count as stalled, and each page would need its own search. |
| A list for each worker | A fill's pulls go to any worker, so each would search again. |

**Test.** `UnreadValue.ThatAPullMeetsIsReadFromTheLog`, `HoldsUpAFillWhileTheDiskFailsForAMoment` and `ThatNobodyEverGivesDoesNotHoldUpAFillForGood`. The tester's script now finds no value missing after the repair, and has left `tests/known_bugs`. Made to drain all the same, it loses nothing.

**Cost.** One comparison for each pulled object. A pull starts a search even if a third copy could mend the value.

**Still open,** by reading. A fill asks again only for values in tables that gave a read error. So it still goes on without one that flash gives with wrong bytes, or that is only kept for undo. A client's read starts no search.
