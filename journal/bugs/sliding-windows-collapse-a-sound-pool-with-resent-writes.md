# Sliding windows collapsed a sound pool

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Five programs added and erased small keys flat out, with no fault. One server spent its core on refused writes, and programs threw `Unavailable`.

**Cause,** from reading. A worker forgot tombstones only for 30 µs a turn, more slowly than they came. At its limit it refused writes, and those that were sent again took the time that forgetting needed.

**Fix.** After each frame of writes, a worker forgets up to twice as many tombstones as the frame had erasures, refused ones too. Reads are served in between. So a writer pays for its own, as it does for checkpoints.

**Test.** `ErasurePace.TombstonesGoAsFastAsTheyCome`. In one run of the first case, on four busy cores, the rate stayed between 325,000 and 432,000 steps a second, after 601,000 in its first ten seconds.

**Cost.** A burst of erasures is slower, by work that used to come after it. That was not measured.

**Rejected on paper.** Forgetting inside `ShardCopy::write`: it would hold the lock for longer, beside lookups that the run has made already.
