# A recovery fences an owner that is only silent

This bug is open.

**Found by** a second, model reader of the tests that [freezing](../one-history.md) changed.

**How it showed.** By reading, and then in the coordinator's model. It was not run on real processes. An owner that is paused or cut off through a thaw, or through a `pool recover` that lacks a record, gets `Fenced` and loses its unflushed writes. The promises say that silence never takes a heap, and that nothing is lost when etcd goes back.

**Cause.** An owner can hold a record that reached no server, and the heap's next record would use that epoch again. So `fence_doubtful_owner` releases the heap of every owner that has not shown its record. 0.7.0 skipped epochs instead, which lost saved writes.

**Fix.** None yet. This was built, and left out:

- While the record has a lifeline and the owner is unheard, the heap stays frozen, or is frozen for just that. It thaws when the owner shows its record, or a server sees it end.
- An open and `heap release` judge the owner as they always do. `make_owner` thaws the heap in the record that fences it, and such a takeover is never taken back. No epoch is skipped.

The coordinator's tests passed, with ten new cases, and so did the simulator's 971 tests and 32 of the 33 runs of seeds that were tried. One seed failed: 23 of `--forgets --accepts-losses --absences --disks`, with "the heap stayed frozen, though every server was back".
In it the owner exits and every server loses power, so nothing proves the owner's end. The heap then waits, unrepaired, for an operator or a takeover. That check asks for a thaw with no operator, and a dead owner cannot be told from a silent one, so it conflicts with this design.
A first try at having the simulator's operator run `heap release` for a dead owner left the seed failing, and was not traced. The next step is to replace that check with one as strict, and have it checked independently.

That design also still fences an owner that is heard, and shows a record that etcd and every server have lost, as in `Rollback.OfARecordThatOnlyTheOwnerHasFencesItBeforeItsEpochIsUsedAgain`. A request carries only that record's epoch and ID, so the leader cannot adopt it. Asking the owner for the record takes a new message, and was not built.

**Test.** `SilentThroughARecovery.KnownBugTheOwnerIsFenced` in `tests/coordinator/silent_owner_test.cpp`, after a plain recovery and after a thaw. It is expected to fail.

**Cost.** With that design, a heap that waits for its owner is not repaired, cloned or exported, and its servers do not stop on `SIGTERM`.
