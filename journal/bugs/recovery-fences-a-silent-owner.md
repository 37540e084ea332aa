# A recovery fences an owner that is only silent

**Found by** a second, model reader of the tests that [freezing](../one-history.md) changed. No release had the bug.

**How it showed.** By reading, and then in the coordinator's model. An owner that was paused or cut off through a thaw, or through a `pool recover` that lacked a record, got `Fenced` and lost its unflushed writes. So did one that alone held the lost record. The promises say that silence never takes a heap, and that nothing is lost when etcd goes back.

**Cause.** An owner can hold a record that reached no server, and the heap's next record would use that epoch again. So the leader released the heap of every owner that had not shown the catalog's own record. 0.7.0 skipped 2^20 epochs instead, which lost saved writes.

**Fix.**

- While the record has a lifeline and its owner is unheard, the heap stays frozen, or is frozen for just that. It thaws when the owner shows its record, or a server sees it end.
- An open and `heap release` judge the owner as they always do, and `make_owner` thaws the heap in the record that fences it.
- The servers' proof is kept, in every roll. A server that fails during the wait is therefore replaced at the thaw.
- If the owner shows a later record, and the recovery heard every server, then no server had that record and nothing was saved under it. The next record has the catalog's contents and the epoch after the owner's, and lists both as ancestors. It ends every shard's epoch, so the owner sends its unsaved writes again. Unlike the skip, it keeps its ancestry, so any other history is still a fork.

**What failed.**

- Leaving the heap thawed and fencing the owner at its next request was not built, since its epoch would mean two things until then.
- The first build judged the servers anew at each look. By reading, one failed disk during the wait would then have left only `accept-loss`. It also waited for ever for an owner that a lost open had replaced.
- It failed seed 23 of `--forgets --accepts-losses --absences --disks`, with "the heap stayed frozen, though every server was back". There the owner exits and every server loses power, so nothing can show its end. Only fencing a silent owner could pass that check, so the check was wrong.
- A first replacement ran `heap release` too late. The simulator's operator had by then called `accept-loss`, and the check took that for a seal.

**The simulator's check.** A heap that waits for servers is judged as before. One that waits for its owner must thaw by itself in 10 s, unless that owner has ended and no running server saw it. It must then thaw within 10 s of `heap release`, with no seal and with the whole audit. It is also a new violation for the pool to release a living owner unasked, if its record is an ancestor.

**Test.** `SilentThroughARecovery` and `WithALostRecordAndEveryServer` in `tests/coordinator/silent_owner_test.cpp`, and `RollbackOfARecordThatOnlyTheOwnerHas` in the simulator, whose first case is 0.7.0's again. It was not run on real processes.

**Cost.** A heap that waits for its owner is not repaired, cloned or exported, and its servers do not stop on `SIGTERM`. If that owner ended unseen, it takes an open on its machine, a takeover or `heap release`. A takeover that thaws the heap is not taken back if its asker gives up.

**Still open.** An owner that alone holds a lost record is fenced if the recovery missed a server, since that one may have the record too. So is a silent one, if the lost record is the one that gave it its lifeline. `WithALostRecordAndServersAway.KnownBugTheOwnerIsFenced` shows the first.
