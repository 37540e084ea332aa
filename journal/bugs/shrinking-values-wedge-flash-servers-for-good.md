# Shrinking values wedged flash servers for good

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** With no fault, spilled values of 100 B were overwritten with 56 B. RAM filled to its limit with no `PoolFull`, and the heap never opened again.

**Cause,** from reading. A write that does not grow needs no credit. But this one turned a stub into a value that was too small to spill, and the server measured it by footprints too, so it took such writes until it could not even read.

**Fix.** Values of any size spill once memory is 97% full, and the ledger counts on that. A write that replaces a stub waits while there is no memory for it.

**Test.** `ShortMemory.SmallValuesSpillLastAndDoNotFillThePool` and `ShortMemory.AnOverwriteOfAStubWaitsForMemory`.

**Cost.** A pool of small values goes on to flash, and slower reads, where it used to throw `PoolFull`.

**Tried and failed.** Spilling small values only beyond what the ledger sells, and still counting them as unable to spill. Nothing wedged, but the pool stood at 106%. A put that does not know its key exists then asks for credit, is refused, and fetches the key: about 300 a second, in four runs of five.

**Rejected on paper.** Throwing `PoolFull`: a full pool promises to take updates that do not grow. Letting small values always spill: a read of flash for each would save a few dozen bytes.
