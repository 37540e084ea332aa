# An exit beside a slow update loses pushes

**Found by** an independent, model-run test of how programs end.

**How it showed.** A worker is blocked in an `update` of a queue's element when the main thread exits. All pushes since the last flush are lost, even to another vector, and the status is 74.

**Cause.** The flush of a sequence needs its stage's lock and its new chunks, which the update holds. Containers are flushed in turn, and the last resort skipped them all.

**Fix.** The callback works on a copy, so the exit can let go of the lock and the pin on its behalf (`RevocableCall`). It does so after a second. If the callback ever returns, the update waits at the gate, and then throws `Unavailable` with nothing changed.

**Test.** `LastFlush.OfAnExitPassesUpdatesOfElementsThatAreStuck`.

**Cost.** Two atomic exchanges for each `update` of an element. Not measured.

**Tried and failed.** Lending the stage to the flush was not built. It does nothing for an update that holds a chunk, or for a push that waits behind one with the main lock.
