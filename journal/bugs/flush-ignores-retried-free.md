# A flush ignored a free that was being retried

**Found by** a model's reading of the code.

**How it showed.** In an outage, more owners were dropped than the line of background frees holds. The next ones waited out
the timeout. A later flush did not wait for those frees, so a crash after it left their objects allocated.

**Cause.** A free that had failed got a task of its own, which only `close()` waited for.

**Fix.** It joins the line, whatever the line's length. A free that the caller's own read guard blocks still has a task of
its own, so that it holds up neither the others nor a flush.

**Test.** `PausedOwners.AFlushWaitsForAFreeThatFoundNoRoomInLineAndTimedOut`.

**Cost.** None.

**Tried and failed.** Nothing.
