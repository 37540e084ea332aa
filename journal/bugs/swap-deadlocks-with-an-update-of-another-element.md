# A swap deadlocked with an update of another element

**Found by** an independent, model-run test of the fixes to swaps and plain reads.

**How it showed.** A swap of unflushed elements stood for the timeout beside an update that waited for a push.

**Cause.** To publish a header, the swap waited for every new chunk under the sequence's lock.

**Fix.** It unlocks while it waits for a chunk's holder, and goes on from there. A swap inside an update of the same vector, which must not use its container, still throws `UsageError`. One form is open: a swap of a new element under a write guard or inside an update times out if the holder of another new element waits for that guard.

**Test.** `NewSwapTest`.

**Cost.** None.

**Tried and failed.** Nothing.
