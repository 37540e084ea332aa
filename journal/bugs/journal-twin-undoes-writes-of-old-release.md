# A journal's twin undid writes of 0.3.0

**Found by** an independent, model-run test of the mirrors and twins. The twins caused it.

**How it showed.** A program crashed in a group, and a shard was lost. 0.3.0 then overwrote the group's keys. The next newer opening
redid the journal over 67 of 331 flushed writes.

**Cause.** 0.3.0 knows nothing of twins, so it saw no journal and erased none.

**Fix.** The pool's record of a heap says since when every owner has been of a later release (`protocol/owner_label.hpp`). A journal's
serial number holds its owner's epoch. Twins, detours and shares count only if no owner of 0.3.0 has come since. Mirrors
[follow the same rule](stale-mirrors-are-believed.md).

**Test.** `LostSettings.AJournalUndoesNoWriteOfAnEarlierRelease`, `GroupJournalTest.AfterAnOwnerOfAnEarlierReleaseOnlyWhatItCouldSeeCounts`
and `Ownerships.TheRecordSaysSinceWhenEveryOwnerHasBeenAKeeper`. None needs an old release.

**Cost.** A group that 0.3.0 could not finish stays as 0.3.0 saw it. While a coordinator of 0.3.0 leads, only the next owner after the crash
trusts a twin, and `heap list` shows ` +` after a newer program's name.

**Tried and failed.**

- Making a heap format 4 before its first journal. 0.3.0 opens a heap whose format record is lost, so the script still undid 18 of
  126 writes. Heaps with groups are format 3 again, and can go back to 0.3.0.
- Trusting a twin only in the very next owner epoch was rejected. An open that times out while the pool cannot save takes an epoch too,
  so a program that tried again would tear the group.
