# A plain open took a paused owner's heap

**Found by** an independent, model-run reading of the manual.

**How it showed.** An open with default options took the heap from an owner that was silent for 3 s, which lost its unflushed writes.

**Cause.** The leader could not tell a paused process from a crashed machine.

**Fix.** A paused process's kernel still acknowledges the leader's pings, which the socket's send queue shows. A plain open then throws `HeapInUse`. A takeover or a request for a handover still replaces the owner. One that is paused while the leader changes has no link to the new one, and is still replaced.

**Test.** `Fencing.APausedOwnerKeepsItsHeapFromAPlainOpen`. `Fencing.RefusesAPausedOwnerThatWakes` now asks for a handover.

**Cost.** A process that is frozen or dumping core holds its heap, and so does a proxy that outlives it. Open with `take_over` then.

**Tried and failed.** Nothing.
