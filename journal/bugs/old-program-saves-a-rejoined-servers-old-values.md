# A program of 0.5.0 saved a rejoined server's old values

**Found by** reading [the fix for newer programs](../writes-in-view.md).

**How it showed.** A program of 0.5.0 that opened a heap after a crash saved all of the members' tails again, old ones too.

**Cause.** Only the program weighed which writes are in view, and a server could not tell which programs do.

**Fix.** While no member is complete and an old copy may yet return, a server refuses a page with a write that is out of view. A newer program asks again, and says that it weighs them. One of 0.5.0 waits.

**Test.** `ReplicaTest.AnOldTailGoesOnlyToAnOwnerThatWeighsWhatIsInView`. `OldTail.*` cover newer programs.

**Cost.** One more round trip for such a shard. A program of 0.5.0 gets `Unavailable` there until the repair ends or the loss is accepted.

**Tried and failed.** Nothing.
