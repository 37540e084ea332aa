# Stopping a failed disk's server makes flushed keys absent

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** One server's disk grew slow, its twin crashed in the repair, and then the disk failed and its server got `SIGTERM`. Flushed keys read as absent, and `update` saved over them.

**Cause.** [A page was paired with the wrong pull](disk-that-fails-in-a-stop-makes-servers-drop-flushed-writes.md).

**Fix.** [Pages are matched by ID, and a skipped write is refused](../paired-replies.md).

**Test.** `PairedReplies.*`. The script holds.

**Cost.** None of its own.
