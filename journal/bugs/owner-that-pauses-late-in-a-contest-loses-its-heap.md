# An owner that paused late in a contest lost its heap

**Found by** an independent, model-run test of the core.

**How it showed.** A program that could not reach the leader kept its heap through its servers. It was paused 2 s into another's plain open, which then took the heap after 1 s of silence.

**Cause.** Servers are asked about the owner's host only once they no longer call the owner active. The 3 s could end before their first answers.

**Fix.** An active owner counts as an answer from its host, which bridges that gap.

**Test.** `Ownerships.AnOwnerThatOnlyTheServersHearKeepsItsHeapIfItPausesAtTheEndOfAContest`.

**Cost.** If such an owner's machine dies in the last 2 s of a contest, that open throws `HeapInUse`, and the next succeeds.

**Tried and failed.** Nothing.
