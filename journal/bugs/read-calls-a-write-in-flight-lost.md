# An owner's read called its own write in flight lost

**Found by** `farheap-sim --disks --absences --seed 950018345`, and by 960019212 with `--clones` too.

**How it showed.** A read, a scan or an agent call threw `DataLost`, though only one copy had been corrupted. About 5 ms later the write was saved.

**Cause.** The sibling of [the clone's bug](clone-calls-a-write-in-flight-lost.md). An unsaved write was corrupted on one member. The other had restarted, and pulled it from there.
That one refuses writes until it has passed its check, so the owner was pausing before it sent the write again, and the read came first. In the second seed both answered with version 108, over a watermark of 95.

**Fix.** A copy is not given up for a corrupt version that the owner still holds unsaved. The read asks again, and every copy gets another chance once the write is saved.

**Test.** `CorruptInFlight.*` failed before, and both seeds pass.

**What failed.** Three earlier tests did not get there. A write that is sent again goes ahead of any read on its link, and a new epoch has it sent to both members, which mends them.
The pause is a few milliseconds, so the test holds it open with a snapshot's freeze.

**Cost.** A plain read does not mend an unsaved corrupt copy. The next read after the save does, or the scrubber.
