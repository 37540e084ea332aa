# A server with a full disk left without permission

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Ten seconds after SIGTERM it ended, even with the last running copy of a shard.

**Cause,** from reading. A full disk holds back every message, the request to stop too, so the server did not wait for an answer.

**Fix.** After those ten seconds the disk counts as failed. The server then asks, and hands its copies on from memory.

**Test.** `ServerWithDisk.HandsOnTheLastCopiesThoughItsDiskIsFull`.

**Cost.** With no leader, it now waits for one.
