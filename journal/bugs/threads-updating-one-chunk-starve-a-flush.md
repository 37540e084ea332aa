# Threads that update one chunk starve a flush

**Found by** an independent, model-run test of [the fix for a loop of updates](loop-of-updates-starves-flush.md). 0.3.0 has it too.

**How it showed.** Three threads keep updating their own elements near a `Vector`'s end, for 50 ms each time. On a healthy pool a flush throws
`Unavailable` after 2 s, in which about 80 updates have ended. With one thread it succeeds.

**Cause.** From the code: `leave_gap_for_flush` holds back only a thread that is starting an update. The others are waiting for the stage's
lock or the chunk's pin already, and take it in the flush's place.

**Fix.** An update that has got its chunk or the stage first lets in whoever is waiting for that (`ChunkTurns`). This replaces the timed gaps.

**Test.** `SequenceTurnsTest.AFlushAndAPushGetInBetweenUpdates`.

The first version still failed that test. A caller that moves the stage into its chunk took no place in line, and starved with the sequence's lock held.

**Not built.** Strictly fair locks. A waiter may be a task whose thread waits for the updater, so one that does not come in 100 ms is passed over.
