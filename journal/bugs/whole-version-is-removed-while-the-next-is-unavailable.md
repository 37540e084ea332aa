# A whole version is removed while the next is unavailable

**Found by** an independent, model-run test.

**How it showed.** After a power cut the disks were from before the newest version. The pool removed the only version that they held.

**Cause.** The later version was judged by its record alone.

**Fix.** Each of its shards must have two complete members that are heard, and whose copies are not in doubt.

**Test.** `Versions.AnOldOneStaysWhileTheNextIsOutOfReach`.

**Cost.** None.
