# Power cuts alone can leave a shard waiting for `accept-loss`

**Found by** one of 6,000 seeds of `farheap-sim --disks`. Later changes gave that seed, 43985, another schedule.

**How it shows.** Every disk is sound and every server is back, but a shard has one copy unchecked and one missing, for good. Calls throw
`Unavailable` until `farheap heap accept-loss`, which loses nothing.

**Cause.**

1. A new member loses its power before it has stored the record, and is replaced. Its span stays on record, with nothing saved in it.
2. It returns, and is made a member again. It cannot show that its empty copy has all of that span: the twin's `saved_in` is one upper bound, which a later save or a fill has raised.
3. The twin has passed, so `CopyCheck::verdict` gives `kOld`, and the copy is erased at once.
4. The twin restarts before it has stored a later epoch. Only the erased copy shared its last one, and a missing copy vouches for nobody.

**Fix.** Three steps close the gap, with no new state on a disk or in a record.

1. An old copy stays, and answers comparisons, until the record empties it.
2. The leader empties it only once the others have reported the shard's epoch, which they do after a sync.
3. The emptied member's span starts at that epoch, not the next. It was in doubt throughout, so nothing was saved there, and an empty copy holds all of it.

The first alone would leave the twin that restarts before it hears of the record. The server knows that it is to start from empty because the span of a copy in doubt now starts later.

**Tests.** `Disks.PowerCutsDuringRepairsCallForNoOperator`, and for the third step `Disks.ACopyThatHasBeenEmptiedVouchesForATwinThatNeverHeardOfThat`.
