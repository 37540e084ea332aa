# The export of an old heap failed with one server left

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One server of two has died, and 0.3.0 opened the heap last. `heap export` fails after a minute, where 0.3.0's tool takes 0.1 s.
A program that only reads the heap cannot close it, and nothing can then open it until a server joins. The mirrors of 0.4 caused this.

**Cause.** The open began to make the missing mirrors, though the pool could not save. The export and `close()` wait for that work, and its unsaved
writes kept the next owner from levelling.

**Fix.** The mirrors, and the spare copies of an import's pointer ID, are made only once the owner is connected to every member.
If it closes first, the next owner makes them.

**Test.** `LostRecords.AReaderOfAHeapWithoutMirrorsClosesInAPoolThatCannotSave`.

**Cost.** Such a `close()` waits for up to 3 s.

**Tried and failed.** Giving up after 3 s [left a long-lived owner with no mirrors](open-in-an-outage-leaves-no-mirrors.md).
