# An unchecked substitute is not waited for

**Still open. Found by** the simulator, in seed `2301479 --disks`.

**How it shows.** A key throws `DataLost`, though its saved value survives. No answer is wrong.

**Cause.** An owner crashes with an unsaved write on one member, where it becomes corrupt. A returning server [takes it back](corrupt-unsaved-write-costs-the-saved-value.md#when-no-one-copy-knows) only if the substitute lacks it too.
If the substitute has restarted and has yet to pass, what it lacks proves nothing. The fill ends without its word, and nobody asks again.

**Options.** Counting the unchecked copy could give a stale value, since its disk may be old. The fill cannot simply wait, since an ousted copy may never pass.
A fix would have to keep that copy and ask again once it has passed.

**Test.** `CorruptTailOnDisks.KnownBugAnUncheckedSubstituteIsNotWaitedFor`. Without the restart the key survives (`GivesWayOnTheSubstitutesWord`).
