# A page of another heap makes a copy drop later writes

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** One server's disk grew slow, its twin crashed in the repair, and then the disk failed and its server got `SIGTERM`. Two heaps were being read. Later, in a healthy pool, 4,000 of 4,000 keys read old after a clean close.

**Cause.** [A page was paired with the wrong pull](disk-that-fails-in-a-stop-makes-servers-drop-flushed-writes.md). The test's author inferred that the copy took the other heap's watermark.

**Fix.** [Pages are matched by ID, and a skipped write is refused](../paired-replies.md).

**Test.** `PairedReplies.*`. The script holds.

**Cost.** None of its own.
