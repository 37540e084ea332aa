# Shrinking values wedged flash servers for good

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** With no fault, spilled values of 100 B were overwritten with 56 B. RAM filled to its limit with no `PoolFull`, and the heap never opened again.

**Cause,** from reading. A write that does not grow needs no credit. But this one turned a stub into a value that was too small to spill, and the server measured it by footprints too, so it took such writes until it could not even read.

**Fix.** Values of any size spill once more is held than the ledger would have sold. A write that replaces a stub waits while there is no memory for it.

**Test.** `ShortMemory.SmallValuesSpillOnceMoreIsHeldThanWasSold` and `ShortMemory.AnOverwriteOfAStubWaitsForMemory`.

**Cost.** Such values are read from flash, and the pool counts as full meanwhile.

**Rejected on paper.** Throwing `PoolFull`: a full pool promises to take updates that do not grow. Letting small values always spill: a read of flash for each would save a few dozen bytes.
