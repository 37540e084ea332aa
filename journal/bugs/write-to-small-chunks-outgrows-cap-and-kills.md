# Write to small chunks outgrows cap and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `write()` of 72 MiB to a `Vector<uint64_t, 64>`, with a budget of 192 MiB, is killed at 300 MiB.

**Cause.** try_pin_run weighs only the chunks' bytes. It then makes a list entry, a WritePin and a pin-table slot for each chunk, all outside the budget, which take more than the chunks do.

**Fix.** A run is pinned whole only if its pins take at most a 64th of the budget, or number at most 4,096. A longer one is written as a rearrangement, as one that does not fit already was.

**Test.** `ReservationsTest.AWriteToSmallChunksPinsFewAtOnce`, which counts `operator new` at two scales, one ten times the other.

**Cost.** Such a write waits for the pool, though its chunks are local. Chunks of the default size never reach the bound. Not measured.

**Tried and failed.** Nothing.
