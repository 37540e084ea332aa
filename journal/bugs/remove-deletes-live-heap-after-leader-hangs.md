# `heap remove` deleted a live heap after the leader hung

**Found by** an independent, model-run test of the control plane.

**How it showed**: The leader was stopped, and a standby took over. `heap remove`, with no `--force`, then
deleted the heap of a healthy owner that was working on local objects. A plain open took the heap in the same
way.

**Cause**: Only requests timed out, so an idle owner stayed with the hung leader. The new leader had no link
to ask it on, and took that for silence.

**Fix**: An idle link sends a heartbeat each second. It is a `ReportFull` that names no server, which every
release answers cheaply. An owner that hears no leader pings its servers, whose reports then show that it
lives. And an owner that is connected to servers but cannot be asked, as a program of 0.3 would be, keeps its
heap from deletion.

**Test**: `IdleOwner.*`, `Removal.NeedsForceWhileAnOwnerThatCannotBeAskedIsConnected`.

**Cost**: One small request a second for each open heap, and 2.5 pings a second to each of its servers while
no leader answers. If an owner's machine dies and the leader changes, `heap remove` needs `--force` until
TCP's keepalive ends its connections, in about a minute. A plain open can still take the heap of an idle
program of 0.3 after a leader hangs, since it cannot be told from a dead one.

**Tried and failed**: A `Watch` as the heartbeat would send the 4 KB record each time. The first heartbeat
also woke idle heaps in a full pool to ask for credit each second, so those now give up.
