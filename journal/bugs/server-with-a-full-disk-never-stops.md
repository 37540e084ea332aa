# A server with a full disk never stopped

**Found by** an independent, model-run test of the disks.

**How it showed.** The pool had repaired its shards without it, but `SIGTERM` did not end it.

**Cause.** Its request to stop waited for a sync, and only a failed disk was excused.

**Fix.** It ends once its request has gone unanswered for 10 s. All that it has confirmed is on its disk.

**Test.** `ServerWithDisk.StopsThoughItsDiskIsFull`.

**Cost.** None.

**Tried and failed.** Nothing.
