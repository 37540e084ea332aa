# A drain pulled from a hung drive for ever

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** The drain of a server whose drive hung neither ended nor failed.

**Cause,** from reading. The pull waited for the drive, the stall was blamed on the newcomer, and nothing changed the source.

**Fix.** A pull is refused while the drive stalls, and a server that reports its drive is a source only if there is no other, by [the rule](../drive-errors.md).

**Test.** `FailedFlash.ADrainGoesOnFromTheOtherMember`.

**Cost.** None.
