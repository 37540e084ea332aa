# The tests of each promise

These are the tests, and the violations of `farheap-chaos`, that check each row of [Failures in detail](../../docs/reference/failures.md) and of [Clones](../../docs/operating/clones.md), as of release 0.7.

## Failures in detail

This page gives the exact conditions of the [promises](../../docs/promises.md), and what checks each. Tests run on real pools, and are in `tests/faults/` or `tests/containers/`
unless a row says otherwise. "Chaos" names a violation that [`farheap-chaos`](chaos.md) reports, within [its limits](chaos.md#what-it-does-not-check).
The [simulator](simulator.md) checks the protocol under them, and [Hazards](hazards.md) lists the races that tests force.

| Promise | Tests | Chaos |
|---|---|---|
| P1 | `Restart.FindsWhatWasEvictedWithNoFlush`, `ServerLoss.*`, `Repair*` | `lost_save`, `torn_value`, `data_lost`, `copies_differ` |
| P2 | `LateReply.*`, `WriteBackInFlight.*`, `CrashInFlush.*` | `stale_read`, `lost_update`, `lost_save`, `shared_write_guard` |
| P3 | `Restart.*`, `CrashInFlush.*` | `lost_save` |
| P4 | `FullPool.*`, `SpaceReturns.*` | `unexpected_error`, `early_pool_full`, `over_limit`, `leak` |
| P5 | `Unreachable.ServersDoNotHoldUpResidentObjects`, `OneLinkDown.*` | `local_wait`, `slow_miss`, `unavailable` |

### A full pool

Before `PoolFull`, the pool takes back the [credit](../../docs/concepts.md#10-pool) that other heaps are not using (`IdleCredit.*` in the
simulator), which can take 3 s. A program that keeps asking a full pool may be refused for 200 ms after
room has appeared. Heaps and connections take room too, so once they have pushed a full pool past its limit, an open that would make a new heap throws `PoolFull`.

### While the pool is slow or down

- `empty()`, while one entry is local;
- `size()` and a loop, for a map that was made since the heap was opened and is wholly local (`ResidentMap.*`);
- a sequence's newest elements, and a cache's puts that still await their lookups (`PausedPool.*`);
- dropping a local value that owns remote objects (`PausedOwners.*`).

Heaps that share a runtime keep 64 fetches and one batch of saves each, so a heap whose pool is down
stops neither the misses nor the saves of the others (`SharedRuntime.*`). They do share the budget: what the stuck heap has changed stays local.

### While a write waits for the pool

| Call | Tests |
|---|---|
| `put`, `insert`, `store`, `Cache::put`, setting an element | `WaitingForCredit.*`, `WaitingWrite.*` |
| `update`, `assign` or `resize` on a write guard, or `make` under one | `WaitingWrite.UnderTheProgramsOwnGuardEndsBeforeAReaderGetsIn`, `WaitingWrite.*KeepsNoReaderWaiting`, `WaitingWrite.HoldsUpNoFlush` |
| An atomic group | `Groups.*` |
| A push onto a `Vector`, `Queue` or `List` | `WaitingWrite.ToAContainerHoldsUpNeitherItsReadersNorAFlush` |

### What a restart sees

Each object comes back at its own newest saved version. [Containers](../../docs/reference/containers.md#after-a-crash) has each one's rules.

| Promise | Tests | Chaos |
|---|---|---|
| An object is never older than the last completed flush, than a version that was evicted, or than one that was fetched from the pool. | `Restart.*`, `CrashInFlush.*` | `lost_save` |
| A group shows whole or not at all, and only with the groups before it. Finishing one undoes no later save. | `GroupCrashTest.*`, `OutboxGroupsTest.*` in `tests/runtime/` | `torn_value`, `lost_save`, `dangling_pointer` |
| An object is never torn. | `Restart.AfterAKillAtAnyInstantKeepsTheLastBarrier` | `torn_value` |
| Every container is valid after a crash at any instant. | `SequenceCrashTest.*`, `ListCrashTest.*`, `CacheCrashTest.*`, `OrderedMapCrashTest.*` | `torn_value` |
| No pointer that a root reaches dangles because of a crash. Shared counts err only high. | `OwnersCrashTest.*`, `LentClaimsTest.*`, `OtherHeapTest.*` | `dangling_pointer` |
| An object lives while any owning field names it, and goes with the last. A failed `update` frees no older object. | `InheritedClaimsTest.*`, `RefusedUpdateTest.*`, `OwningValuesTest.*`, `OwnersCrashTest.DroppedValuesLeaveNoFieldDangling` | `dangling_pointer` |
| An owning field moves by `std::move`, `exchange`, `swap`, `take` or a pop, with no flush. A crash may leave the object with two owners, and then only `Heap::collect` frees it. | `OwnersCrashTest.AFieldThatACrashDoubledCannotFreeTheOthersObject` | `dangling_pointer` |
| `sort()` loses no element, and `rearrange()` happens whole or not at all. Both are saved when they return. | `RearrangeTest.*`, `FailedRearrangeTest.*`, `CutOffRearrange.*` | `torn_value`, `lost_save` |
| Object IDs are never reused, not even by a heap that was restored from an export. | `Restart.ListsObjectsThatNoRootReaches`, `RestoredIds.*` in `tests/cli/` | `reused_id` |
| A `rearrange` that throws has changed nothing, unless it throws `OutcomeUnknown`. One write decides it, and after a timeout nobody knows whether that arrived. A restart then sees the old order or the new, whole. | `FailedRearrangeTest.*`, `CutOffCall.*` | |
| A flushed object that the program has not freed or dropped stays, though no root reaches it. `Heap::for_each_object` lists it, so a program can keep or free it. | the same, and `CollectorTest.WhatWasInHandAtAFlushOutlastsTwoCrashesAndAClose` | `lost_save` |
| [`Heap::collect`](../../docs/reference/owning-pointers.md#objects-that-no-root-reaches) frees the objects that no root reaches, and no others. If another heap may own some, it must be told which. | `CollectorTest.*` in `tests/containers/` | `dangling_pointer`, `lost_save` |
| A group's free is finished after a crash, and leaves no pointer dangling. | `GroupCrashTest.*`, `NotedFreesTest.*` | `dangling_pointer` |
| A [clone or an export](../../docs/operating/clones.md) holds what a restart would have seen at one instant of the call. One that fails leaves nothing behind. | `Clone.*` in `tests/cli/`, and `Snapshot.*` and `--clones` in the simulator | |

#### When the owner changes

| Promise | Tests | Chaos |
|---|---|---|
| A heap opens at once if its owner is [known to have ended](../../docs/reference/handover.md#when-the-owner-is-silent). A silent owner keeps it, unless the opener takes it over or has stated a silence, or an operator releases it. | `SilentOwner.*` in the simulator, `Fencing.*KeepsItsHeap*`, `Site.*` | `hang`, `stolen_heap` |
| While the owner answers, opening throws `HeapInUse`, unless the caller asks to take over. | `Fencing.AnOwnerThatAnswersKeepsItsHeapUnlessTakenOver` | `stolen_heap` |
| A [handover](../../docs/reference/handover.md) saves every write that has returned. A guard or group is saved whole, or throws with nothing changed. | `Handover.*`, and `--handovers` in the program simulator | |
| An old owner that can be reached gets `Fenced` from every call, local ones too, by the time the new open returns. That open waits up to 1 s for it to hear the coordinator, and 200 ms for it to hear a server. | `Fencing.ReachesAnOldOwnerThatHearsOnlyTheServers`, `Fencing.ReachesEveryCallOfTheOldOwnerBeforeTheNewOpenReturns`, `Fencing.WaitsForAnOldOwnerThatIsSlowToHear` | `unfenced_owner`, `wrongly_fenced` |
| An old owner that is paused, or cut off from every node, gets `Fenced` once it hears from the pool. Until then it has the heap as it left it: local objects show its own latest writes, and never the new owner's. Misses and `flush()` throw `Unavailable`, and nothing that it sends is applied. | `Fencing.LimitAnOwnerThatIsCutOffSeesOnlyItsOwnWritesAndSavesNone`, `Fencing.Refuses*` | `fenced_owner_saved` |
| The pool never deletes a heap because its owner is quiet, unless it is an [unfinished import or clone](../../docs/operating/clones.md). | `Fencing.AQuietOwnerLosesNothing` | |

### Forks, exits and misuse

| Promise | Tests |
|---|---|
| The child of a `fork()` never disturbs its parent. Its inherited handles throw `Forked`, and it can exit, exec and open heaps of its own. | `ForkTest.*` in `tests/api/`, and `forked_child` in chaos |
| A program never exits with status 0 having lost writes that it was not told of. `_exit`, `quick_exit` and `exec` count as crashes. | `Exit.*`, `Endings/AnyExit.*`, `ExitHandlerTest.*`, and `lost_save` in chaos |
| A guard may end on any thread, and the value under a read guard never changes. | `ReadGuardTest.*`, `TravellingGuardTest.*`, `StrayGuardTest.*` |
| No call is a cancellation point. | `CancellationTest.*` |
| A call on an empty, moved-from, removed or closed handle throws `UsageError`, and changes nothing. | `MisuseTest.*` in `tests/api/` |

[Exits and forks](../../docs/reference/process.md) has the rules.

### Beyond one failure

#### Servers and programs

| What has failed | Test |
|---|---|
| A second server, after the repair has ended | `Repair*` |
| Both servers of a shard, before that | `ServerLoss.OfBothCopiesIsDataLostWhileOtherShardsWork`, `LostShard.*`, `LostContainers.*`, `LostCache.*`, `LostSettings.*`, `LostRecords.*`, `*LossInRearrange.*` |
| A crashed owner's last overwrite is corrupt on the source of a repair, and the repair's target dies | `CorruptTailInARepair.IsDataLostIfTheNewMemberDies` |
| Both copies of an object are corrupt | `Corruption.OfBothCopiesIsDataLost`, `CorruptKeys.*` |
| One server is paused and replaced, and the other dies during the repair | `ServerLoss.AnOustedCopyFinishesTheRepairWhenTheSurvivorDies`, `ServerLoss.OfTheLastCompleteMemberKeepsNoReadWaitingForTheRepair` |
| The same, but the replacement dies too | `LastCopy.*`, `IdleCopy.*` in the simulator |
| The same, and the owner ends within about a second of both | `LastCopy.LimitIsNotTrustedIfTheOwnerDiesWithBothMembers`, `LastCopy.IsNotUsedAfterAWriteThatOnlyTheDeadKnewOf` |
| An owner while it saves a group, and so many servers that a part of its journal is lost | `GroupInDoubt.*` |
| Every shard of a heap | `GroupInDoubt.*WithNoSoundShard*` |
| Both servers of a shard refuse connections, with no [proof](../../docs/internals/coordinator.md#detecting-failure) that they have ended | `LastCopy.BehindARejectingFirewallIsUnavailableAndNotLost` |
| Any number of servers are asked to stop | `Stop.*` in the simulator, `PoolChanges.TwoServersOfFourAreAskedToStopTogether` |
| The process and a server, at about the same time | `Restart.WithAServerDoesNotWaitForTheRepair` |
| The same, the server was only paused, and a shard's other server dies during the repair | `Restart.BesideAPausedServerLosesNothingWhenTheSurvivorDies`, `SetAsideCopy.*` in the simulator |
| A whole failure domain, of three or more | `Racks*` in `tests/coordinator/` |
| All servers but one | `ServerLoss.WithOneLeftNothingIsSavedUntilAnotherJoins` |
| The process is cut off from the pool | `Unreachable.PoolEndsEachWaitAtTheDeadlineAndLosesNothing` |
| Power, for the whole pool | |

#### Coordinators and etcd

| What has failed | Test |
|---|---|
| Every coordinator, or etcd | `ControlPlane.Down*`, and `MissedRepair.*` in the simulator |
| More than half of the witnesses are silent or refuse connections with no proof that they have ended, or half of them when a new coordinator leads | `tests/coordinator/witness_test.cpp` |
| etcd and a server | `ServerLoss.WithEtcdDownAndEverythingDirtyMissesStillSucceed` |
| etcd comes back old or empty, or a new leader [cannot rule that out](../../docs/operating/operations.md#when-etcd-is-lost) | `ControlPlane.EtcdFromAnOldBackupLosesNothing`, `ControlPlane.EmptyEtcdLosesNothing`, `Doubts.*`, `PoolRecovery.*` |
| The same, while records are missing and a server that may hold them is silent or dead | `Rollback.*` |
| A server brings a heap that etcd lacks, or another history of one | `OldRemoval.*` |

#### What a lost shard can take with it

| Lost | Test |
|---|---|
| A root's record, layout or header, and its four [mirrors](../../docs/internals/heap-format.md#mirrors) | `LostRecords.LimitMirrors*`, `MirrorShards.*` |
| The same, in a heap that 0.3.0 opened last, and so has no mirrors | `LostRecords.AHeapThatAnEarlierReleaseOpenedLast*` |
| The record of [what a heap's pointers hold](../../docs/internals/heap-format.md#pointers), before 0.5.0 has made its spare copies | `LostSettings.AnImportThatHasLost*`, `LostSettings.AHeapWithoutIts*` |
| A block of the [undo copy](../../docs/reference/containers.md#sorting-and-rearranging) of a `sort` or `rearrange`, and its spare. That takes three servers, or two in a pool with no room for spares, but see the [known issues](../../README.md#known-issues). | `LossOfUndoBlocks.*` |
| A node of a `List` | `LostListNodes.*` |
| An inner node of an `OrderedMap` | `LostRecords.ALeafBelow*`, `LostRecords.LeavesBelow*` |

### With disks

These hold for a heap that `farheap heap list` shows as `on disk`. Tests are `Disks.*` in the simulator, and [Restarts](../mechanisms/restarts.md) has the rules.

| What has failed | Test |
|---|---|
| Power, for any servers, or for the whole pool and its programs | `APoolThatReturns*`, and `power-cut` and `blackout` in chaos |
| A server is stopped on purpose, and the other server of a shard fails before it is back | `CatchUp.NothingIsLostIfTheOtherDiskDiesMeanwhile` |
| Both servers of a shard, for good | `BothServers*`, `AnotherServerAtItsAddress*` |
| One disk of a shard comes back old, empty or damaged | `AnOldDisk*`, `ADiskFromBefore*`, `ASaveThatNoWatermark*` |
| Both do, or one does and the other is lost | `OldDisks.*` |
| Disks are slow | `SlowSyncs.*`, `SlowDisks.*`, and `slow-disks` in chaos |
| A disk is full, fails or hangs | `AServerWhoseDisk*`, `FailedDisk.*`, and `broken-disk` in chaos |
| A server restarts, and the shard's other disk is absent or damaged | `AnOwnerThatSurvives*`, `ACopyWithNoTwin*`, `AnOperatorCannot*` |
| A write is in flight to a server that restarts, its owner crashes, and the other copy of it is corrupt | `CorruptTailOnDisks.Is*` |

## Clones and backups

### Faults

Tests are `Snapshot.*` in the [simulator](simulator.md#with-clones), and `Clone.*` in `tests/cli/`.

| What happens | Test |
|---|---|
| The heap has no owner, or its owner crashes, hangs or is replaced | `OutlastsTheOwner*`, `IsTakenOfAHeapWhose*` |
| The leader dies | `OutlivesAServerAndTheLeader` |
| One server of a shard dies or hangs, or has an object corrupt | `GoesToTheOtherCopy*`, `TakesEachObject*` |
| Both restart, as in a power cut, or hand the shard on | `StartsAgain*`, `FailsAfterAPowerCut*`, `KeepsItsHeap*` |
| The same, but the heap was closed and nobody has opened it since | `OfAClosedHeap*` |
| The caller dies, hangs or is cut off | `WhoseCallerDies*`, `WhoseReader*` |
| The leader is silent as the clone is named | |
| The heap has a lost shard | `LossyExport.*` |
| An object is corrupt on both servers | `OfAnObjectThatIsCorrupt*`, `OfACorruptWrite*` |
| The heap is itself an unfinished import or clone | `ThatIsUnfinished*` |
