# A journal that came back undid writes of 0.3.0

**Found by** an independent, model-run test of upgrades.

**How it showed.** A program crashed while it saved a group, and two of three servers were forgotten. A program of 0.3.0 overwrote the
group's sound keys and flushed. The servers returned, and the next open put the group's older values back.

**Cause.** [After an owner of 0.3.0](journal-twin-undoes-writes-of-old-release.md), a journal still counted at its pieces' own keys.
That owner could neither see nor erase those in a lost shard.

**Fix.** A journal starts with a stamp: the epoch of the heap's record when its owner opened it. After an owner of 0.3.0, it is void if
any shard's members have changed since, as they do in a loss. 0.3.0 reads the stamp as the erasure of an absent key. Its own journals have
none, and are finished as before.

**Test.** `GroupJournalTest.AJournalThatALossMayHaveHiddenFromAnEarlierReleaseIsVoid` and `...AJournalOfAnEarlierReleaseIsFinished`.
Neither needs an old release.

**Cost.** One small record in each journal, and the first gap below, which is new.

**Tried and failed.** Voiding the journal after any owner of 0.3.0 was rejected. Two crashes in a row would then tear a group in a pool that had
never had a fault.

**Still open.** Both have tests in `KnownBugOfGroupJournal.*`.

- A move or repair looks like a loss. If one came after the crashed owner's opening, and the next open also ends before it has finished
  the group, the group stays torn. That open must be of 0.3.0, or under a coordinator of 0.3.0, which vouches for no earlier owner.
- A journal that 0.3.0 wrote still undoes later writes of 0.3.0 when it comes back, as it does in that release.

Comparing each object's version with the journal's might close both. It was not tried.
