# A published heap's copy misses its last watermark

**Found by** seed 1300073129 of `--publishes --disks`, on bfefbbc6, and again by seed 137 after 0.7.

**How it showed.** One copy kept a tombstone for good. Its values equalled its twin's, and every read was right.

**Cause.** A heap is published once every member knows that all writes are saved. One disk then went back to an image that had every write, but not that last watermark. The copy rightly passed its check.
Only an owner or a fill raised a watermark, and a published heap has no owner. So the copy kept its tail: the tombstones, and what the last writes replaced.

**Fix.** A published heap's complete copy that passes takes a complete twin's later watermark, if it has every write that the twin has. The verdicts are unchanged.

It takes the twin's `last_saved` and its date too. By reading, the watermark alone would have been a loss: an older twin would then pull an empty tail from this copy, and pass without those writes.

**Test.** `PublishedOnAnOldDisk.KeepsNoTombstoneIfThatLacksIt`, which was expected to fail, and `StillRefillsAnOlderTwinOnceItHasTakenTheWatermark`. Seed 137 failed on the build before, and passes with the same faults and reads.

**Cost.** One entry in the log. If both disks have missed that watermark, both copies keep their tails until the version is removed.
