# Group appends blow memory

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** One group appends 10,000 times to one index entry, of 80 KB in the end. It takes 400 MB, and the
process is killed.

**Cause**, with lines as in 0.3.0: each change of size takes a new private copy, and none is freed or counted until the
group ends (src/runtime/groups/open_group.cpp:223-232), so memory grows with the square of the appends.

**Fix.** A private copy that is outgrown is followed by one of twice its size, so the copies add up to at most four
times the value. What a group has read is remembered as a 128-bit hash, in place of a copy.

**Test.** `GroupBodyTest.AValueThatGrowsStepByStepTakesLittleMemory`.

**Cost.** A hash of each object read, when a group lets go of it and when it takes it back.

**Tried and failed.** Nothing.
