# A passing failure of flash filled the disk for good

**Found by** an independent, model-run test of the fixes for flash.

**How it showed.** In a pool of two, one drive could not be read for a while, under overwrites. The log filled the disk, and stayed so when the drive came back.

**Cause,** from reading. The fix that [gives up such checkpoints](../drive-errors.md) brought it. A long log held up writes only while a checkpoint was being written.

**Fix.** It also does while the last checkpoint was given up for want of a value.

**Test.** `UnreadValue.HoldsUpWritesRatherThanLetTheLogFillTheDisk`.

**Cost.** With no server to take its place, saves then wait for the drive.
