# A local object waited behind another call's miss

**Found by** a model's comparison of the docs with the promise that local objects never wait on the network.

**How it showed.** With the pool paused, a pop of a local element waited behind a pop at the other end, and a plain read
waited for a group of over 64 objects.

**Cause.** Pushes and pops kept their container's lock through a miss. So did a senior group its objects.

**Fix.** A `Vector` or `Queue` fetches the chunk that it needs without its lock, and a `List` its nodes. A senior group lets go of its objects once
a miss has taken 20 ms, and starts again if one has changed.

A push gathers its entry and its credit without the lock, and brings them along. The credit used to pass through the purse, where a full pool's
refill could take it back. That is the likely cause of a push that once waited 30 s under its lock, which was not reproduced.

The other waits of a resident object are for memory, which is bounded, so no fix is possible while nothing can be saved. A
value that grows needs room, and so does a write to one in the reserve for misses. So does each group, whose unsaved copies
cannot be dropped.

**Test.** `PausedPool.ALocalElementIsPoppedBesideAPopThatMisses` and `AGroupOfManyObjectsKeepsNoReaderWaitingThroughItsMiss`.
`AListsLocalEndIsPoppedBesideCallsThatMissAtTheOther` is the list's. `ALocalElementIsPoppedBesideAPushThatWaitsForRoom` is the push's.

**Cost.** One more lookup for each push or pop that takes the slow path, and up to four for a list. On a slow link a large group pins its objects again
after each miss.

**What is left.** An `append` waits under the lock for the room of its later chunks, and so does a push that others have overtaken eight times.
