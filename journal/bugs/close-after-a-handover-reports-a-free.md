# A close after a handover reported a failed free

**Found by** the program simulator, in one of 4,000 seeds with `--handovers --closes --exits`.

**How it showed.** `close()` threw `Error`: it "could not free 1 of the objects whose owners have gone", since the heap was handed over.

**Cause.** An owning pointer that the program held ended just after the seal, and its free went to the background. If the heap went while that was under way, the refusal counted as a failure. A moment later, the owner would have freed nothing and said nothing, as the manual has it.

**Fix.** A free that ends because the heap has gone is not reported, as for containers. What a returned write removed is freed before the seal.

**Test.** `HandoverTraffic.AFreeThatItCutsShortFailsNoClose`, which failed without the fix.

**Cost.** None.

**Tried and failed.** Two simpler tests passed without the fix. A resident object is freed before the heap goes, and none is tried afterwards.
