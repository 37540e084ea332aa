# An ordered map's clear overtook an earlier group

**Found by** an independent, model-run test of the fixes to the maps.

**How it showed.** A group moved a flushed key to another map. After a `clear()` and a crash, the key was in neither, in
15 crashes of 200.

**Cause.** The clear that takes effect at one instant saves its root's erasure first, and within a batch that goes out
before the journal of groups.

**Fix.** It closes the open batch first, while no group can make its changes.

**Test.** `OrderedMapRaceTest.AClearGoesInALaterBatchThanTheGroupsBeforeIt`.

**Cost.** None.

**Tried and failed.** Nothing.
