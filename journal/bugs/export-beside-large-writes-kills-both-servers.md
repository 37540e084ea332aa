# An export beside large writes killed both servers

**Found by** an independent, model-run test of exports.

**How it showed.** A program overwrote values of 60 MiB during an export. Both servers passed their memory bound at the same
write, and were killed.

**Cause.** The snapshot gathered the old value and stored a copy, and asked the budget for neither. Only a later tick looked at
the room.

**Fix.** It reserves the memory first. If there is none, the snapshot gives up all that it keeps, and the export fails with
`PoolFull`.

**Test.** `SnapshotTest.EndsRatherThanCopyAValueThatThereIsNoMemoryFor`.

**Cost.** An export needs room for twice the size of a value that is overwritten.

**Tried and failed.** Sharing the old object instead was not built. The tail keeps it too, to take the write back, and objects
have no count of owners.
