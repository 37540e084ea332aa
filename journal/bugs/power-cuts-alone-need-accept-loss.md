# Power cuts alone can leave a shard waiting for `accept-loss`

**Found by** one of 6,000 seeds of `farheap-sim --disks`. Later changes gave that seed, 43985, another schedule.

**How it shows.** Every disk is sound and every server is back, but a shard has one copy unchecked and one missing, for good. Calls throw
`Unavailable` until `farheap heap accept-loss`, which loses nothing.

**Cause.**

1. A new member loses its power before it has stored the record, and is replaced. Its span stays on record, with nothing saved in it.
2. It returns, and is made a member again. It cannot show that its empty copy has all of that span: the twin's `saved_in` is one upper bound, which a later save or a fill has raised.
3. The twin has passed, so `CopyCheck::verdict` gives `kOld`, and the copy is erased at once.
4. The twin restarts before it has stored a later epoch. Only the erased copy shared its last one, and a missing copy vouches for nobody.

**Fix.** None has been tried. Erasing only when the record says so would narrow the gap and not close it, since the twin can restart before it
hears of that record. The copy, or its extent, must stay until the twin has stored a later epoch. That needs a new standing in the server and the leader.

**Test.** `Disks.KnownBugPowerCutsDuringRepairsLeaveASoundCopyToAnOperator`, which is expected to fail. It then accepts the loss, and reads every key from each copy.
