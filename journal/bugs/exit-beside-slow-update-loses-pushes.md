# An exit beside a slow update loses pushes

**Found by** an independent, model-run test of how programs end.

**How it showed.** A worker is blocked in an `update` of a queue's element when the main thread exits. All pushes since the last flush are lost, even to another vector, and the status is 74.

**Cause.** The flush of a sequence needs its stage's lock and its new chunks, which the update holds. Containers are flushed in turn, and the last resort skipped them all.

**Fix.** The callback works on a copy, so the exit can let go of the lock and the pin on its behalf (`RevocableCall`). It does so after a second. If the callback ever returns, the update waits at the gate, and then throws `Unavailable` with nothing changed.

**Test.** `LastFlush.OfAnExitPassesUpdatesOfElementsThatAreStuck`.

**Cost.** Two atomic exchanges for each `update` of an element. Not measured.

**Tried and failed.** Lending the stage to the flush was not built. It does nothing for an update that holds a chunk, or for a push that waits behind one with the main lock.

## Updates of other values

A stuck `update` of a map's, a list's or a `Ptr`'s value still lost that value's earlier write, and the pushes behind a flush that waited for it.
Its pin now rests during the callback, as a guard does, so the exit saves past it (`DuringCallback`). A `Heap`'s destructor that cannot drain such an update leaves the heap to the exit.
`LastFlush.OfAnExitSavesWhatWasWrittenBeforeUpdatesThatAreStuck` shows both. It costs two calls for each `update`, which was not measured.
