# An owner levelled a lost shard through a forgotten member

**Found by** `farheap-sim --forgets --disks --absences`, in one of its first 400 seeds. It was not shown on real processes.

**How it showed.** A key read as its saved value from one member, and as a crashed owner's unsaved write from the other.

**Cause.** Both members were forgotten, and only one could be replaced. The leader takes a lost shard with a complete member for one that nobody can level, and marks no copy as returned. But that member woke, and answered the owner before the leader. The owner set nothing aside, and the ousted copy rejoined with its unsaved writes.

**Fix.** An owner does not level a lost shard until its record says that it may be uneven.

**Test.** `OldTail.IsSetAsideThoughAForgottenMemberAnswersTheNextOwner`.

**Cost.** Writes to such a shard wait until the leader hears that member, or replaces it.

**Tried and failed.** Nothing.
