# A whole copy on a silent or cut-off server was erased unchecked

**Found by** reading the code.

**How it showed.** A repair ended while the replaced server was still paused, or a move ended and the leaver could not
reach the members for 3 s. Nothing was written, both members died, and the shard was lost beside a whole copy.

**Cause.** The record dropped such a copy on a timer or on silence, and in an open heap as soon as the repair ended.

**Fix.** A copy that [may have missed no write](whole-copy-is-not-used-after-its-owner-ends.md) is released, and stays on
record until its server has checked on the members and erased it. That server now asks them again each second. The leader drops the copy only
once it is out of date, or its server is proved gone or forgotten. Moves go on beside a released copy on a silent server.

**Test.** `IdleCopy.OnASilentServer*`, `IdleCopy.OnALeaver*`.

**Cost.** A server that has vanished without proof keeps its idle shards in the status until it is restarted or forgotten,
and their heaps are not gathered onto their homes meanwhile. A drain waits while the leaver cannot reach the members. A server
of 0.3 cannot check, so its copy still goes on the leader's word.

**Tried and failed.** Nothing.
