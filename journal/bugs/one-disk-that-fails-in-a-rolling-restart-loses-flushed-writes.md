# One disk that fails in a rolling restart loses flushed writes

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** Two servers got `SIGTERM`. While one waited its turn, its disk hung for 0.5 s and failed, and programs opened heaps. The healthy pool later dropped 162 to 3,197 of 30,000 acknowledged writes, and `verify` often passed.

**Cause.** [A page was paired with the wrong pull](disk-that-fails-in-a-stop-makes-servers-drop-flushed-writes.md). The test's author inferred that a copy took another heap's watermark.

**Fix.** [Pages are matched by ID, and a skipped write is refused](../paired-replies.md).

**Test.** `PairedReplies.*`. The script holds.

**Cost.** None of its own.
