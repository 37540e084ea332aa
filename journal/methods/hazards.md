# Hazards and their tests

This list is of release 0.7.

Each of these is a way to break a [promise](../../docs/promises.md), and has a test that forces it on a real pool. Most are in `tests/faults/`.

| | Hazard | Test |
|---|---|---|
| 1 | A slow reply arrives after a newer write, or after that write's eviction. | `LateReply.*` |
| 2 | An object changes while its write-back is in flight, and one copy lags. | `WriteBackInFlight.IsNotReadFromTheCopyThatLags` |
| 3 | The process crashes with a write on one copy only. | `CrashInFlush.*` |
| 4 | An old owner's packets arrive after a new one has attached. | `Fencing.RefusesACrashedOwnersLatePackets`, `Fencing.RefusesAPausedOwnerThatWakes` |
| 5 | A server restarts empty at its address before anyone notices. | `ServerLoss.AnUnnoticedEmptyRestartNeverAnswersNotFound`, `ServerLoss.AnIncompleteMemberAnswersNoRead` |
| 6 | A replaced server wakes, and the survivor dies during the repair. | `ServerLoss.AnOustedCopyFinishesTheRepairWhenTheSurvivorDies` |
| 7 | Repair races with writes and erases. | `Repair.NeverUndoesALiveWriteOrErase` |
| 8 | A repair's target, coordinator or client dies halfway. | `RepairCutShort.*` |
| 9 | A link fails for one party, or in one direction. | `OneLinkDown.*`, `Unreachable.ServerIsReplacedEvenByOneThatWasUnreachableBefore` |
| 10 | A coordinator wakes and sees every server as dead. | `ControlPlane.CoordinatorThatSeesEveryServerDeadDropsNoCopy` |
| 11 | etcd comes back old or empty. | `ControlPlane.EtcdFromAnOldBackupLosesNothing`, `ControlPlane.EmptyEtcdLosesNothing` |
| 12 | Both copies are gone. | `ServerLoss.OfBothCopiesIsDataLostWhileOtherShardsWork` |
| 13 | One server is left. | `ServerLoss.WithOneLeftNothingIsSavedUntilAnotherJoins` |
| 14 | The pool, or one server, is full. | `FullPool.RefusesNewObjectsAndStillDoesEverythingElse`, `FullPool.OneFullServerMovesShardsAndFailsNoAllocation` |
| 15 | A stored copy is corrupt. | `Corruption.OfOneCopyIsCaughtAndMended`, `Damaged.*` |
| 16 | An agent call overlaps write-back, a failover or a repair. | `RemoteTest.AServerKilledDuringAnAgentCallChangesNoResult`, in `tests/frame/` |
| 17 | Guards pin the whole budget, or an object exceeds it. | `LocalLimits.PinningTheWholeBudgetIsAnError`, `LocalLimits.AnObjectLargerThanTheBudgetIsAnError` |
| 18 | Everything local is dirty while a server and etcd are down. | `ServerLoss.WithEtcdDownAndEverythingDirty*` |
| 19 | A hot object never cools, and the program never flushes. | `SpaceReturns.AfterFreesThoughAHotObjectNeverCoolsAndNobodyFlushes` |
| 20 | Tasks of one thread want one guard, or flush past it. | `LocalLimits.TasksOfOneThreadShareAGuardAndFlushPastIt` |

These are kinds of fault that users of other memory stores have met.

| Scenario | Test |
|---|---|
| A bulk load of 20 times the budget, on 1, 2 and many cores | `Cores/BulkLoad.*` |
| A delayed read whose object is freed meanwhile | `LateReply.ForAFreedObjectNeverFillsAnother` |
| A crashed owner's packets, delivered after a reattach | `Fencing.RefusesACrashedOwnersLatePackets` |
| A kill at each step of a flush | `CrashInFlush.*`, `Restart.AfterAKillAtAnyInstantKeepsTheLastBarrier` |
| One server paused for 2 s under load | `Unreachable.PausedServerTakesNoOtherWithIt` |
| IDs and positions past 2³² | `Restart.KeepsIdsAndPositionsPast32Bits` |
| Both copies of a shard lost | `ServerLoss.OfBothCopiesIsDataLostWhileOtherShardsWork` |
| One copy silently stops receiving writes | `Unreachable.CopyThatMissesWritesBlocksSavingAndShowsInStatus` |
| A server replaced at full write load | `Repair.EndsInBoundedMemoryAtFullWriteLoad` |
| An index that grows on a server that is 95% full | `FullPool.GrowsAnIndexOnANearlyFullServer` |
| Small objects freed at random, then large ones | `FullPool.ReusesScatteredSmallHolesForLargeObjects` |
| A full pool, with all local memory pinned | `FullPool.WithAllLocalMemoryPinnedGivesTypedErrorsAndCanBeFreed` |
| A fork, with remote reads in both processes | `ForkTest.AChildsReadsNeverAnswerItsParents` |
| A firewall that silently forgets idle connections | `Surroundings.AFirewallThatForgetsIdleConnectionsCostsOneRedial` |
| A program with few descriptors to spare | `Surroundings.AnOpenThatLacksDescriptorsSaysSo`, `Surroundings.ReadsNeedNoSpareDescriptor` |
| A coordinator that comes back under its name, at a new address | `Names.ACoordinatorIsFoundAgainAtANewAddress`, `Names.ItIsFoundThoughItsOldHostVanishedWithoutAWord` |
| 128 threads that find the whole budget pinned | `LocalLimits.ManyThreadsThatFindTheBudgetPinnedAreEachToldSo` |
