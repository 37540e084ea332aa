# A published heap's copy misses its last watermark

**Found by** seed 1300073129 of `--publishes --disks`, on bfefbbc6. One copy kept a tombstone for good. Its values equalled its twin's, and every read was right.

**Cause.** A heap is published once every member knows that all writes are saved. One disk then went back to an image that had every write, but not that last watermark. The copy rightly passed its check.
Only an owner or a fill raises a watermark, and a published heap has no owner. So the copy keeps its tail: the tombstones, and what the last writes replaced.

**How far it goes.** In forced runs, a power cut of every server just after the publishing left no tombstone. When the old copy was ousted and its twin then died, the shard was repaired from it, and every key was right.

**Open.** It costs a little room, and needs a disk that goes back. A copy that passes could take its twin's watermark, but that would change the check of restarted copies, which is too much for the gain.

**Test.** `PublishedOnAnOldDisk.KnownBugKeepsATombstoneIfThatLacksIt`.
