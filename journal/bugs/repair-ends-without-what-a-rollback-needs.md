# A repair ended without what a rollback needs

**Found by** a model's reading of the code, after [two](copy-with-an-unsaved-drop-is-dropped-whole.md)
[related](repair-leaves-out-large-replaced-values.md) fixes.

**How it showed.** In tests of a replica. A repaired copy that was later set aside could not roll back, and would have been
dropped whole even as the last. Or it read a key as corrupt.

**Cause.** A fill counted as done without some of the versions that unsaved writes had replaced:

- The new member had no room for them.
- They did not fit in their successors' page: 65 MiB, or 256 KiB of keys, which one hot key could fill.
- The source had got an unsaved drop from a repair itself. It kept what that erased in its tail, where no pull looked.

**Fix.** A write that arrives after its drop is merged into the dropped table, so every copy holds a drop in the same way.
A fill waits for room for every kept version, and keeps none twice when a page is repeated. A page carries all of its replaced
versions or none. If any page had none, the fill ends by pulling the source's whole list of them, in pages.
A stand-in travels only in that list, so a server of 0.3, which would take it for a sound value, never gets one.

**Test.** `Drop.ThatTwoRepairsPassedOnIsTakenBack`, `ARepairWaitsForRoomToKeepWhatAnUnsavedDropErased`,
`ARepairWaitsForRoomToKeepWhatUnsavedWritesReplaced` and `ARepairBringsMoreReplacedVersionsThanAPageHolds`.

**Cost.** While a crashed owner's writes are unsaved, a repair needs room for both versions. If no server has that, the shard
stays degraded until the heap is opened.

**Tried and failed.** Naming the list by the highest container ID, which a test uses for data.
