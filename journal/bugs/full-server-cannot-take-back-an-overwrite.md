# A full server cannot take back an overwrite

**Found by** a model's reading of the code, after [a related fix](paused-copy-that-cannot-roll-back-is-lost.md).

**How it shows.** A full server takes an overwrite that the other member never gets, and pauses. The owner crashes, the next one
opens the heap, and the other member dies before the repair ends. That key throws `DataLost`.

**Cause.** The server had no room for both values, so it kept a stand-in for the old one.

**Fixed in part.** What an erasure replaces is now always kept, since that takes no more memory than before.
[A repair](repair-ends-without-what-a-rollback-needs.md) no longer makes stand-ins. An overwrite still can.

**Test.** `LargeUnsavedWrite.ThatErasesIsTakenBackEvenByAFullServer`, and for what is open, `KnownBugOnAFullServerCostsItsKeyIfTheSurvivorDies`.

**Cost.** In a full pool, the space of a crashed owner's last erasures returns only when its heap is opened.

**Tried and failed.** Refusing the overwrite until there is room for both. On full servers with no fault, no large value could
be overwritten again: all three programs of `ServerBound.AFullServerOverwritesAndReadsLargeObjectsForSeveralPrograms` timed out
with their writes unsaved.

**Not tried.** Before it takes such a write, the server could have the other members put that key in their tails. The next
owner would then save the old value on the new member before the copy is set aside.
