# Crashed owner keeps its heap while disks stall

**Found by** an independent, model-run [check of 0.7](../release-check-0.7-records.md#found).

**How it showed.** An owner crashes while every disk stalls for over 3 s. An open on another machine throws `HeapInUse`, and advises `heap release`. The next open after the stall succeeds, and nothing is lost.

**Cause.** A server's proof that the owner has ended travels in its heartbeat, which waits at the `SyncGate` until the log is synced. `contest_owner` counts that time as the owner's silence, and refuses the open after `owner_timeout`.
An opener on the owner's machine brings its own proof, and so only waits for the disks. As a check of the cause, simulated servers sent their heartbeats round the gate, and the bug was gone. That is no fix, since a heartbeat must report only what is synced.

**Fix.** None yet. The proposal is that the owner's state stays `kNotYetKnown` while the leader knows that all of the heap's servers wait for their disks. The open would then wait, as it does for any slow disk. It has not been tried.

**Test.** `CrashOnSlowDisks.KnownBugKeepsItFromOtherMachinesWhileAllStall`, in simulated time, which is expected to fail. The open succeeds if syncs take 1 s in place of 7, or if it is made on the owner's machine.
