# Adding a server stops saves of an erasing heap

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A server joins while a program erases and adds keys. After a million erasures nothing is saved until the moves end. Drains and repairs do the same.

**Cause.** A moving shard keeps every tombstone, and refuses erasures once they take half of what its server may sell (src/server/replica/shard_copy.cpp:229-232; ledger.cpp:138), here on a server that is a third full. The leader neither gives up the optional move nor raises the allowance.

**Fix.** A saved erasure has reached every member, so its tombstone guards against only two things.

| Danger | Rule |
|---|---|
| A copy that missed the erasure | `Shard::may_have_stale_copy`: there is an ousted copy, or a filling member may have pulled from one. A move has neither. |
| A page that was read before the source knew the erasure saved | The filling member forgets only up to the watermark of its last merged page, and raises that only while no read is pulling a page too. |

In a repair, once a member says that tombstones are filling it, the leader drops ousted copies that are proved gone.

**Test.** `LongMove.*` in the simulator, `ManyErasures.AreTakenDuringAMove`, and `Failure.ARepairKeepsADeadServersCopyOnRecordOnlyWhileTombstonesHaveRoom`.
Random seeds never run short of room for tombstones, so they were also run on a build whose leader drops such copies at once.

**Cost.** None known.

**Tried and failed.** Dropping forgotten servers' copies too. On that build, about one `--forgets` seed in a hundred gave up a last whole copy.

**Still open.** A silent server, or one with a disk, may return with the shard's last copy, and that is useless without every tombstone since. So its repair still
makes erasures wait once they run out of room. So does one whose shard has changed its epoch since the new member joined, as after the owner's crash.
`ManyErasures.KnownBugWaitForTheRepairOfAServerThatMayReturn` shows the first.

**Weighed, and not built.** Cancelling the move would leave a drain stuck. A larger allowance, or one shard at a time, only puts the stall off.
Forgetting up to the filling member's own watermark is unsafe: a source that lags sends a tombstone and then the value that it replaced, and another worker could forget the first in between.
