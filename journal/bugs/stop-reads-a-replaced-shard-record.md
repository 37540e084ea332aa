# A server's stop read a shard's record after replacing it

**Found by** CI, under ThreadSanitizer.

**How it showed.** A use after free in the coordinator, in `count_unchecked_twins`. No release has it.

**Cause.** A check of a twin can now end the shard's epoch, which replaces the list of members that the loop was reading.

**Fix.** The loop reads a copy.

**Test.** `CorruptTail.HoldsUpNoStopOfTheOtherServer`, under a sanitizer.

**Cost.** A copy of each shard's record while a server stops.

**Tried and failed.** Nothing.
