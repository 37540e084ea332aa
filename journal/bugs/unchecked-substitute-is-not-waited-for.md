# An unchecked substitute was not waited for

**Found by** the simulator, in seed `2301479 --disks`.

**How it showed.** A key threw `DataLost`, though its saved value survived. No answer was wrong.

**Cause.** An owner crashes with an unsaved write on one member, where it becomes corrupt. A returning server [takes it back](corrupt-unsaved-write-costs-the-saved-value.md#when-no-one-copy-knows) only if the substitute never acknowledged it.
A substitute that had restarted could not say so, for two reasons.

- Until it has passed, what it lacks proves nothing. The fill ended without its word, and nobody asked again.
- If it had pulled the write, it forgot that no owner had sent it.

**Fix.** An unchecked copy is treated like a silent one: the leader keeps it, a new owner waits, and the member asks again. That ends when the copy passes, or when it has heard every other holder and
still cannot, which it marks in its answer. A copy that has passed also knows from its extent if it took no write in any of its spans.

**Test.** `CorruptTailOnDisks.GivesWayOnceARestartedSubstituteHasPassed`, `GivesWayThoughTheSubstituteRestartsAfterTheFill` and `CorruptTail.GivesWayThoughItsSubstituteHadPulledItAndRestarts`. Each failed before.

**Tried and failed.** The last two were ruled out on reading.

- Counting the unchecked copy's word gave a stale value in `IsNotTakenBackOnTheWordOfAnOldDisk`.
- Waiting until it passes: it may need a new owner's word for that, and the owner waits for the mend.
- Refusing every pull during the comparison: a sound object on that disk would be out of reach for as long as some third holder is away.

## What no fix can reach

The first guess was that the seed's substitute, and that of the expected-failure test, would pass if they were given time. Neither can. Both lost power before they had stored the end of their spans.

Such a disk is the same as an old image of a substitute that went on to acknowledge the write, and only the dead owner knew which it is. So the key throws `DataLost`, as the promises already said of a write in flight to a server that restarts.
`LimitIsDataLostIfTheSubstitutesDiskMayBeOld` and `IsNotTakenBackOnTheWordOfAnOldDisk` are the two histories.

The model excused that case only if the disk held something of the shard. The seed's had never heard of it.

The same holds if the repair's target dies. `CorruptTailInARepair.IsDataLostIfTheNewMemberDies` and `IsNotTakenBackIfItMayHaveBeenSaved` leave the same survivor: a corrupt write above its watermark, and the value that this replaced. In the second the write was saved,
and only the owner and the dead member knew. Going back to the older value is right in one and a wrong answer in the other.

That leaves mending the value by its own checksum, as a [tail](flipped-bit-in-a-tail-or-a-shards-state.md) now is. It was ruled out on paper. It helps only with one flipped bit, and a garbled value passes for that by a chance of its bits in 2³²:
one in 500 for a megabyte. That would turn some `DataLost` into wrong answers.
