# One disk that fails in a repair makes published keys absent

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** A server was stopped and forgotten. Its twin's disk failed in the repair, and the twin got `SIGTERM` 2 s later. Readers that opened meanwhile found published keys absent, or got a false `UsageError`.

**Cause.** [A page was paired with the wrong pull](disk-that-fails-in-a-stop-makes-servers-drop-flushed-writes.md).

**Fix.** [Pages are matched by ID, and a skipped write is refused](../paired-replies.md).

**Test.** `PairedReplies.*`. The script holds.

**Cost.** None of its own.
