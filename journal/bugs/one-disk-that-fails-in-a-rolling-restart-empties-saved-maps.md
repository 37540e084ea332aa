# One disk that fails in a rolling restart empties saved maps

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** Two servers got `SIGTERM`. While one waited its turn, its disk hung for 0.5 s and failed. In about one pool in five, programs that only read replaced 1 to 8 of 300 saved maps with empty ones.

**Cause.** [A page was paired with the wrong pull](disk-that-fails-in-a-stop-makes-servers-drop-flushed-writes.md). The test's author inferred that `root()` then found nothing, and made a map.

**Fix.** [Pages are matched by ID, and a skipped write is refused](../paired-replies.md).

**Test.** `PairedReplies.*`. The script holds.

**Cost.** None of its own.
