# A stop with full disks never ended

**Found by** an independent, model-run test of the fixes for disks.

**How it showed.** Both disks of a pool of two were full when both servers got SIGTERM. Neither stopped, even once there was room.

**Cause,** from reading. [An earlier fix](server-with-a-full-disk-stops-with-the-last-running-copies.md) brought it. A full disk then counted as failed, and such a server may go only if its twin has a disk that works.

**Fix.** The heartbeat says that the disk is only full. It still has all that was confirmed, so a twin that runs is enough. The two go in turn.

**Test.** `TwoServersWithDisks.StopInTurnThoughBothDisksAreFull`.

**Cost.** One more field in the heartbeat.
