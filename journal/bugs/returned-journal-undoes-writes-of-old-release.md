# A journal that came back undid writes of 0.3.0

**Found by** an independent, model-run test of upgrades.

**How it showed.** A program crashed while it saved a group, and two of three servers were forgotten. A program of 0.3.0 overwrote the
group's sound keys and flushed. The servers returned, and the next open put the group's older values back.

**Cause.** [After an owner of 0.3.0](journal-twin-undoes-writes-of-old-release.md), a journal still counted at its pieces' own keys.
That owner could neither see nor erase those in a lost shard.

**Fix.** A journal starts with a stamp: the epoch of the heap's record when the journal was written. After an owner of 0.3.0, it is void if
any shard's members have changed since, as they do in a loss. 0.3.0 reads the stamp as the erasure of an absent key. Its own journals have
none, and are finished as before.

**Test.** `GroupJournalTest.AJournalThatALossMayHaveHiddenFromAnEarlierReleaseIsVoid` and `...AJournalOfAnEarlierReleaseIsFinished`, and
`LostSettings.AGroupThatFollowsARepairIsFinishedAfterAFailedOpenOfAnEarlierRelease`. None needs an old release.

**Cost.** One small record in each journal, and the first gap below, which is new.

**Tried and failed.** Voiding the journal after any owner of 0.3.0 was rejected. Two crashes in a row would then tear a group in a pool that had
never had a fault. Stamping with the epoch at the owner's opening let any move in a program's whole life void its journals.

**Two gaps stayed** for as long as 0.3.0 could run. It is now [refused](../old-releases.md), so neither can arise. A journal that it left is finished as before.

- A move or repair looks like a loss. If one came after the journal was written, and the next open also ends before it has finished
  the group, the group stays torn. That open must be of 0.3.0, or under a coordinator of 0.3.0, which vouches for no earlier owner.
- A journal that 0.3.0 wrote still undoes later writes of 0.3.0 when it comes back, as it does in that release.

Comparing each object's version with the journal's closes neither, because two histories leave the same objects. Take a group that adds keys `a` and `b`.

| History | The pool then has | The journal must be |
| --- | --- | --- |
| Only `a` is saved, and an open of 0.3.0 fails. | The journal, `a` in the crashed owner's version, and no `b` | finished |
| Both are saved. A loss hides the journal, 0.3.0 erases `b`, and its shard forgets the tombstone. | The same | void |

Each open also gives new versions to what it levels, so a later version does not prove a later write. Only a record of past losses could tell
the two apart. A coordinator of 0.3.0 keeps none, and a heap's record has no field for one. With such a field, a newer coordinator could close the first gap, but not the second.
