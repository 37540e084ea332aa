# Crashed groups overfill a pool when reopened

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** The redo of crashed programs' groups takes a pool to 109%, and a heap does not reopen.

**Cause.** An open returned the crashed owner's credit, which another heap bought. The journal was then redone with none, and small entries take far more room than their journal.

**Fix.** A server that holds a part of a journal keeps the last owner's credit apart. It pays for the next owner's writes, and lapses when the journal is erased.

**Test.** `Credit.OfAnOwnerThatLeftAJournalIsKeptForTheRedo`.

**Cost.** None known. A server that has restarted, or is new to the shard, has no such credit, so a redo is still unpaid there.

**Tried and failed.** Buying the room again was not built: a full pool would refuse the open, and the heap could then free nothing.
