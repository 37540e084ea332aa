# Two servers with copies of one disk gave old values

**Found by:** An independent, model-run test of operators' mistakes.

**How it showed:** Each of the two paused for 1.5 s in turn. Reads then gave old and absent values,
and the status said healthy.

**Cause:** Copies are compared only after a restart. The first process had had none, so it was
credited with all that the second had saved under their ID.

**Fix:** A process that is not restarting, and that a record names at another address, is refused
and ends. The records carry that, so it holds under a new leader too.

**Test:** `CopiedDisk.*`, `StrangersAtRandom.TwinsThatTakeTurnsGiveNoOldValue` and
`ForeignDisks.AServerEndsOnceACopyOfItsDiskHasTakenItsPlace`.

**Cost:** The first process ends even if the second saved nothing.

**Tried and failed:** Nothing was built. A count of the disk's starts would be equal in both copies.
A process ID would have to be stored for every server, and servers of 0.5 send none.
