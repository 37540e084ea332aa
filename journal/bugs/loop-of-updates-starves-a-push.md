# A loop of updates starves a push

**Found by** an independent, model-run test, as [a flush that waited behind the push](loop-of-updates-starves-a-push-and-the-flush-behind-it.md). 0.3.0 has it too.

**How it showed.** One thread keeps updating a `Vector`'s last element, for 5 ms each time. Another's `push_back` waits through 400 updates.
With 2 ms between the updates it goes on.

**Cause.** Pins are not fair. `lock_with_resident` polls for one on the last chunk, and misses the gaps between updates.

**Fix.** An update that has got its chunk or the stage first lets in whoever is waiting for that (`ChunkTurns`). This replaces the timed gaps.

**Test.** `SequenceTurnsTest.AFlushAndAPushGetInBetweenUpdates`.
