# A flush outlasted the timeout

**Found by** chaos runs, and a model's comparison of the headers with the docs.

**How it showed.** `HeapOptions::timeout` was to bound a call's wait for the pool. Behind a slow link, or in a failover, a
flush went on past it without an error.

**Cause.** Every wait for saves began its timeout anew at each save that the pool confirmed.

**Fix.** All the waits of one `Heap::flush()` share one timeout, which progress does not renew. The barrier belongs to the
background thread and goes on, so nothing is lost, and a repeated call has that much less to wait for. `close()`, the
destructor, the exit and the backup commands still go on while saves do, since they have no caller who could repeat them,
or would lose writes by giving up.

**Test.** `Waits.AFlushEndsAtTheTimeoutThoughSavesGoOnAndACloseDoesNot`.

**Cost.** A flush of more than the link carries in one timeout now throws, on a healthy pool too. If other threads keep
dirtying that much, every repeat throws, and the timeout has to be raised. No fix avoids that: a flush must cover every
write before it, a write in place never waits, and so the work cannot be made to fit the time. For the same reason, calls
that save on their way, such as `size()`, a query or a sort, keep the old rule, which the header states.

**Tried and failed.** Nothing.
