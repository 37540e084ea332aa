# An emptied twin made a corrupt key absent

**Found by** seed 7310814 of `farheap-sim --disks --absences`, one of 26,000 with disks.

**How it showed.** A saved key whose last copy was corrupt read as absent, and not as `DataLost`.

**Cause.** A fill asks the other holders about a corrupt object, and believes a complete member that has none. It noted who was complete when it chose them.
While it waited, that member's disk proved old and was emptied. Its empty answer then removed the object.

**Fix.** Each request looks at the record of the shard epoch that it names. Emptying a member starts a new one.

**Test.** `Damaged.AKeyIsNotAbsentOnTheWordOfAMemberThatHasSinceBeenEmptied`.
