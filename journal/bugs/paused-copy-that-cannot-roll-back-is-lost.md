# A copy that could not take back one write was dropped whole

**Found by** an independent, model-run test of replication.

**How it showed.** A 40 MiB value was overwritten on one server, which slept through a crash and a reattach.
When the other died, keys that had never been rewritten threw `DataLost`.

**Cause.** A server kept replaced values only within a sixteenth of its unused capacity, and a copy that
lacked one was of no use.

**Fix.** Replaced values may also take the space that the server could still sell, and a dropped table is
always kept. A value that still does not fit, on the server or in a repair's page, leaves a stand-in with its
version and a checksum that never matches, so only that key is lost. The leader uses a copy with stand-ins
only when the other copies are known to be gone.

**Test.** `LargeUnsavedWrite.*`, `LastCopy.TakesBackAnUnsavedDropOfAnySize`.

**Cost.** While saving is stalled, replaced values count as used space. A full server can still lose the
overwritten keys themselves, and a copy that got an unsaved `clear` from a repair, or out of order, is still
dropped.

**Tried and failed.** Refusing the write until there is room could deadlock two full servers, each keeping
what the other has yet to save.
