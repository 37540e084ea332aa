# A dead machine passes for a paused owner

**Found by** an independent, model-run test of the [fix to a paused owner's full socket](paused-owner-loses-its-heap-once-its-socket-fills.md). No release had it.

**How it showed.** A paused owner's socket filled as servers restarted, and its machine then died. A plain open threw `HeapInUse` for 32 s. With a socket that was not full, it opened after 4.

**Cause.** `Wire::host_answers` takes an answer to the last probe of a closed window for life, however old it is. The kernel's probes can be 120 s apart.

**Fix.** Nodes set `TCP_RTO_MAX_MS` on programs' connections, so that probes are at most 2 s apart. Linux has that from 6.15 on. On older kernels the bug stays, and so does the fix that caused it, since the old bug lost writes.

**Test.** `ConnectionTest.AProgramsFullSocketIsProbedEveryTwoSeconds`.

**Ended** by [deleting the probing](../silent-owners.md). A dead machine and a paused owner now get the same answer, on every kernel.

**Cost.** A node gives up on a program's host that acknowledges nothing after about 30 s, and not 15 minutes. The program dials again.

**Ruled out on reading.**

| Way | Why not |
|---|---|
| Count only a recent answer, and otherwise ping through the servers | The restarts that fill the socket also end the owner's connections to servers. A paused owner would then lose its heap. |
| Keepalives, or `TCP_USER_TIMEOUT` | The kernel sends no keepalive while data waits. The timeout ends the connection even if every probe is answered. |
| Hold messages back while the peer's window is nearly shut | It would work on older kernels, but needs a second queue and a poll on every link. |
