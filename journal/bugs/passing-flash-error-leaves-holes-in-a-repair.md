# A passing error left holes in a repair

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Eight pages of a survivor failed during a repair. The pool said healthy, and that server's death then lost over 100 keys.

**Cause,** from reading. A fill never asked its source again for what came corrupt, which suits a flipped bit but not a failed read.

**Fix.** An unread value is marked as such, and the fill is not done until it has asked again for 20 s. It waits without limit for a drive that fails as a whole. See [the rule](../drive-errors.md).

**Test.** `Flash.ARepairAsksAgainForWhatAPageDidNotGive` and `Flash.ARepairWaitsForADriveThatGivesNothing`.

**Cost.** A page that stays bad makes its shard's repair 20 s longer.
