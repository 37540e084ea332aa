# Threads that update one chunk starve a flush

**Found by** an independent, model-run test of [the fix for a loop of updates](loop-of-updates-starves-flush.md). 0.3.0 has it too.

**How it showed.** Three threads keep updating their own elements near a `Vector`'s end, for 50 ms each time. On a healthy pool a flush throws
`Unavailable` after 2 s, in which about 80 updates have ended. With one thread it succeeds.

**Cause.** From the code: `leave_gap_for_flush` holds back only a thread that is starting an update. The others are waiting for the stage's
lock or the chunk's pin already, and take it in the flush's place.

**Fix.** None, and none was tried. An update could look for a waiting flush after it has won the lock or pin, and give that up for the gap.

**Test.** `tests/known_bugs/threads-updating-one-chunk-starve-a-flush`, which is expected to fail.
