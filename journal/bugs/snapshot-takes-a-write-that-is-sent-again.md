# A snapshot takes an unsaved write that is sent again

Seed 1110000746 of `--disks --clones --absences`, on f4c80f74, listed a shard of a snapshot and then counted it on the same server. The list had 966 bytes, and the count 913.

**Cause.** A snapshot is a copy's objects up to its newest version. This copy's server had just restarted, and its newest version was 29. Writes were saved through 7, and it lacked some of 8 to 28.
The owner sent those again after the thaw. They were no newer than the cut, so they changed the snapshot between the list and the count.

About one seed in 3,500 with `--disks --clones --absences` [does the same](../seeds-after-the-rules.md#the-releases-runs), and one did with no disks.

**It is not a wrong answer.** Each of those writes was made before the freeze and was unsaved then, so a crash at that instant could have kept or lost it.
That is all that a snapshot promises, and its two copies can differ in the same way. The model accepted the keys that were read. An export, a clone and `heap get` use each key once.

**One count could be wrong,** as a second reading found. `heap roots` counted a container, then looked up the keys of an unfinished group, and subtracted what it found. If such a write showed in between, or the reads changed copies, the count had only a part of the group.
It now looks those keys up before and after, and counts again if they differ. A key that changes and changes back in that time would still be missed. The test is `TallyAsDecided.HasTheWholeGroupWheneverOneOfItsWritesShows`. It was never seen on a real pool.

**The servers were not changed,** and the seed still fails the simulator's stricter check. Ending the snapshot at such a write would make an export fail after a restart, with no gain.
Hiding the write needs a record of each key that was absent at the cut.
