# A plain open took a paused owner's heap

**Found by** an independent, model-run reading of the manual.

**How it showed.** An open with default options took the heap from an owner that was silent for 3 s, which lost its unflushed writes.

**Cause.** The leader could not tell a paused process from a crashed machine.

**Fix.** A paused process's kernel still acknowledges the leader's pings, which the socket's send queue shows. A plain open then throws `HeapInUse`. A takeover or a request for a handover still replaces the owner. One that is paused while the leader changes has no link to the new one, so the leader sends the ping to the heap's servers. Each sends the owner a frame that answers no request, and returns the ping while the owner's kernel acknowledges those. A server of 0.5.0 ignores it.

An owner that is cut off is still replaced. Every node receives from it what it would from a machine that has lost power, whose heap must open.

**Test.** `Fencing.KnownBugAnOwnerThatIsCutOffIsReplacedByAPlainOpenAndReadsOn` shows what is left. `Fencing.APausedOwnerKeepsItsHeapThoughTheLeaderChanges`, `Fencing.APausedOwnerKeepsItsHeapFromAPlainOpen`. `Fencing.RefusesAPausedOwnerThatWakes` now asks for a handover.

**Cost.** A process that is frozen or dumping core holds its heap, and so does a proxy that outlives it. Open with `take_over` then.

**Tried and failed.** Nothing.
