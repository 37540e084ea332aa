# A local object waited behind another call's miss

**Found by** a model's comparison of the docs with the promise that local objects never wait on the network.

**How it showed.** With the pool paused, a pop of a local element waited behind a pop at the other end, and a plain read
waited for a group of over 64 objects.

**Cause.** Pushes and pops kept their container's lock through a miss. So did a senior group its objects.

**Fix.** A `Vector` or `Queue` fetches the chunk that it needs without its lock, and a `List` its nodes. A senior group lets go of its objects once
a miss has taken 20 ms, and starts again if one has changed.

**Still open.** A push keeps the lock while it waits for local room.

The other waits of a resident object are for memory, which is bounded, so no fix is possible while nothing can be saved. A
value that grows needs room, and so does a write to one in the reserve for misses. So does each group, whose unsaved copies
cannot be dropped.

**Test.** `PausedPool.ALocalElementIsPoppedBesideAPopThatMisses` and `AGroupOfManyObjectsKeepsNoReaderWaitingThroughItsMiss`.
`AListsLocalEndIsPoppedBesideCallsThatMissAtTheOther` is the list's. `KnownBugALocalElementIsPoppedBesideAPushThatWaitsForRoom` is expected to fail.

**Cost.** One more lookup for each push or pop that takes the slow path, and up to four for a list. On a slow link a large group pins its objects again
after each miss.

**Tried and failed.** Nothing was built for the push. Room that is only tried beforehand is gone again by the time of the put, so the
push would have to bring its entry along. That still leaves an `append` of several chunks, and a chunk that grows in place.
