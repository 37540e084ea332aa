# The second member overtook the first of a returned shard

**Found by** the simulator, with `--forgets --absences --disks`. It has not been shown on real processes.

**How it showed.** After a lost shard had come back, reads of one key gave an earlier owner's unsaved write and nothing, by turns.

**Cause.** Only the first member pulls from old copies, and the second from it. But the first had an old span of its own, which
sufficed to complete the second while the first was still pulling. The first then filled from the second, which never got what
the first had pulled meanwhile.

**Fix.** In such a shard, nobody pulls from the first member while that has a source.

**Test.** `OneReview.NoMemberOfAnUnevenShardOvertakesTheOneThatPullsFromOldCopies`.

**Cost.** The two fills no longer overlap. Not measured.

**Tried and failed.** Nothing.
