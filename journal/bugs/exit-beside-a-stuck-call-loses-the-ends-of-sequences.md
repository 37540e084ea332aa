# An exit beside a stuck call loses the ends of sequences

**Found by** an independent, model-run test of the library as a C++ user, with [the same loss beside a visitor](exit-beside-another-threads-visitor-loses-a-put.md). The manual admitted it.

**How it showed.** One thread stays in a pop, and another pushes to an unrelated `Vector` and exits. The status is 74, and the pushes are lost.

**Cause.** A barrier has each container write its ends in turn, and waits at the one whose lock is held. An earlier barrier that waits for a pin keeps it from beginning at all. The exit's last resort then saved only objects, and ran no container's part.

**Fix.** The last resort runs each container's part in a task of its own, and skips one that the barrier is inside. It then saves the objects again.

**Test.** `LastFlush.KnownBugOfAnExitSavesOnlyOtherSequencesEndsBesideAStuckPop` fails without the fix. It also shows what is still open.

**Cost.** A barrier takes one more lock, with no contention, for each active container. If two sequences are stuck, the exit waits out the timeout twice.

**What is still open.** The sequence that the stuck call is on loses its own pushes and pops since the last flush. Its lock's holder may be half way through moving its ends, so another thread cannot read them. A pop that stays in the program's `Codec` could be revoked, as [an update is](exit-beside-slow-update-loses-pushes.md). That does nothing for a task that is not run, and was not built.
