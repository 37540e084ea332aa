# One corrupt copy and a pause gave `DataLost`

**Found by** an independent, model-run test of the core.

**How it showed.** With corrupt values on one server and the other paused for 1.5 s, reads said that every copy was corrupt.
The same reads worked a moment later.

**Cause.** A read failed as soon as no complete member was left to ask, though the new member was about to get the value from the ousted copy.

**Fix.** While the shard has an ousted copy and a member that has not answered, the read waits for the fill.

**Test.** `CorruptCopy.IsNoLossWhileTheSoundOneIsPausedAndOusted`.

**Cost.** If the sound copy is dead, `DataLost` comes only after the repair.

**Tried and failed.** Nothing.
