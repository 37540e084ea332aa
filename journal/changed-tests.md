# Changed tests

An independent, model-run review compared the changed tests, checkers and simulator at `9e17912` with 0.3.0, by reading them and without running them.

| Test | What changed | Verdict |
| --- | --- | --- |
| Simulator: `asleep()`, used by the audit and `Credit.AnIdleHeapHoldsLittleAndACrashedOneNone` | "No timer" became "no timer but the heartbeat's has woken the session for five heartbeats". The credit test runs 5 s longer to see them. | The review found a looser form, which saw only the earliest timer at one moment. Restored since. |
| Simulator: the excuse for `DataLost` | One excuse for the whole heap became one for each shard in doubt, and every record is checked for a last copy given up. | The review found that the excuse outlasted the doubt. It now needs a doubt that still stands, a record that calls that shard lost, and a later owner than the one who knew. A corrupt key excuses only the scans that read it. Not reviewed again. |
| Simulator: `can_restore`, the menu of faults | Rejecting firewalls are a new fault. | The review found that etcd never went back after one. The two now mix freely, in either order. Not reviewed again. |
| `Spans.AServerThatComesAndGoesDoesNotSwellTheRecord` | It required that spans be thrown away, which [lost a copy](bugs/rejoining-server-loses-a-span.md). It now requires that none is. | The same bound of 16 is checked on the whole pool, by `LastCopy.StaysOnRecordHoweverOftenItsServerLeavesAndRejoins`. Not reviewed. |
| `HalfRepaired.EveryCoordinatorDies` | The dead server's copy must now stay on record, since no coordinator has proof of its death. The test forgets that server before its last checks. | Those checks are the same. Not reviewed. |
| `LifelineTest` | Its server answers the lifeline's greeting before each case. | The assertions are the same. Not reviewed. |
| `ExitUnderGuardTest` (added since 0.3.0) | Under ASan, the one case that exits from a task checks for leaks before the heap opens, in place of the check at exit. | **Looser in that case only**, where the checker cannot see the thread's own stack. The checks of data and status are the same. |
| `SwapBesideUpdateTest.HoldsNothingWhileItWaitsForANewestElement` (added since 0.3.0) | For a time the swap could go first, and it always did: the first push after a flush is not staged. It now pushes twice, and holds up barriers. | Restored since the review. The assertions are exact again, and it hangs if the swap waits with its chunk pinned. |
| `WrongSecret.InAProgramIsDeniedThoughACoordinatorIsDown` (added since 0.3.0) | The timeout rose from 2 s to 5 s. | Restored. |
| Simulator: `Rollback.OfARecordThatOnlyTheOwnerHasUsesNoEpochTwice` | The owner's record need not equal the store's at once. It must be past the lost epoch, be one that the store held, be of the same lineage, and catch up. | As strict about epochs. It allows only a newer record that is on its way. |
| `Fencing.ReachesAnOldOwnerThatHearsOnlyTheServers` | The new owner takes over, after the coordinator restarts. | As strict. The restarted leader has no link to wait on, so only servers can fence the old owner in time. A plain open is now refused, which `IdleOwner.KeepsItsHeapWhileOnlyTheServersCanHearIt` checks. |
| Simulator: `frames_received()` | Answers to heartbeats are not counted. | As strict for every other frame. It matches the request's ID, and a real report of a full server still counts. |
| Simulator: `release` | It replaces `is_old`, and adds 0.3. | As strict. 0.2 hangs up on the same messages, and its replies with a record now carry no message. |
| Simulator: `can_lose` | Servers may die during a move, and several before the heap exists. Released copies do not count. | Stricter: more deaths are tried. |
| Simulator: the audit | It waits for a displaced whole copy to be used again, and stops early only while a doubt remains. | Stricter, apart from `asleep()` and the excuse above. |
| Probes in the simulator and `ModelPool` | A refusal by a server that had joined is reported as its end. Restarted model coordinators recall their servers, and model servers erase released copies. | As strict. They follow the protocol, and no assertion changed. |
| `Bound.LongRequestsAreRefusedWhileThereIsNoMemoryForThem` | 6 MiB more is taken before the call that must be refused. | As strict. The call now needs about 11 MiB, which fits in the 15 MiB that were free. With 9 MiB it is refused only if its result is charged. |
| `StoredGroupTest`, the agents' fuzzer | `feed_stored` is granted any memory, and must return true. | Stricter by that assertion. |
| `farheap-chaos`: the leak check in `inspection.cpp` | An empty heap may also hold its settings' spare copies, the mirrors' marks and the format's mirrors. | As strict. The allowance is computed from what the format says, and the 1 KiB of slack is the same. |
| `LayoutTest.TheTextIsFixed` | A codec's row says `hides` in place of `-`. | As strict. The match is exact, and `OthersCodecsTest` reads the old form. |
| `RootTypeTest`: `store_as_released`, `ACrashLeavesTheRootWhollyOldOrWhollyNew` | The first erases the new `id-rest` record, and the second counts 3 records in place of 2. | As strict. Both counts are exact, so a leaked layout still fails. |
| `OrderedMapModelTest.AgreesWithStdMap` | `clear()` must leave 0 objects in place of 2. | Stricter. |
| `TestOwner::ask` | It skips one unasked message with ID 0 that holds a heap's record. | As strict. The real reply is checked as before, and any other stray message throws. |
| `Etcd::apply` | It sleeps 50 ms between tries, and takes their number. | As strict. Existing callers keep five tries, and only a new test's set-up asks for more. |
| The `DirtyStorm` benchmark test | It runs the default 4,096 tasks in place of 1,024. | Stricter. |
| `tests/upgrade/run` | It also upgrades from 0.3.0. | Stricter. |
| `Table` tests, `GcmProviderTest`, `OtherOwner`, `fault_owner`, the frame tests' build | They follow a new field, a new name, an optional takeover and a new plug-in. | As strict. No assertion changed. |
| `CallPairsTest` (added since 0.3.0) | Its machinery moved to `call_pairs.hpp`. | As strict. The pairs, delays, duration, search and leak check are the same. |
| `SwapTest` (added since 0.3.0) | It has two servers in place of three. | As strict. Every shard is now full. |
| `ExportFile.NeverTakesThePlaceOfAClosedStandardStream` (added since 0.3.0) | It pauses the coordinator in place of the servers. | As strict. Descriptor 2 must be `/dev/null`, and the file must import. |
| `LastCopy.OutlastsTheRejectionOfItsReplacementsToo` (added since 0.3.0) | Four members are rejected one by one with repairs held, and its writes are not awaited. | As strict about last copies: the same reads and audit follow. |
| `OthersCodecsTest`, `LostSettings`, `SequenceRaceTest` (added since 0.3.0) | Old `parts` rows must be refused, `make` may not report a loss, and mutable ends are read too. | Stricter. |

## The changes after `7fb9289`

Two more independent, model-run reviews read the tests that changed up to `00d4ac7` in the pool, and up to `250a59d` in the library.
They confirmed the restored checks above, and [those eased before 0.3.0](eased-tests.md) that were restored. They found every
other change as strict or stricter, except these:

| Test | What changed | Verdict |
| --- | --- | --- |
| `HalfRepaired.EveryCoordinatorDies` | It forgets the dead server before its last checks. | **Looser, by design.** The pool now keeps a copy whose server is not proved gone, so it does not settle by itself. The test asserts that exactly one is kept. |
| Simulator: the excuse for `DataLost` | It needs a standing doubt, a record that says lost, and a later owner. | Stricter than before, but wider than the promise: it excuses a loss that a living member could have vouched against. Only `IdleCopy.*` checks that. |
| Simulator: `asleep()` | It needs five quiet heartbeats. | As near to "no timer" as a heartbeat allows. A timer with a period of over 5 s can pass. |
| `Drop`'s `repair_and_take_back` | A fill may take 60 simulated seconds, not 5. | As strict about results. |
| `CacheRecountTest` | The twentieth for stores is checked only after the late crash. | As strict in each limit. |

## The changes after `9b0747c`

Four independent, model-run reviews read the test changes after `9b0747c`, without running the unit tests. One also read three
earlier edits, to `GroupCrashTest`, `LostSettings` and `tests/upgrade/run`, and found them as strict or stricter.
The table lists the reversals and lost checks that have not been mended since.

| Test | What changed | Verdict |
| --- | --- | --- |
| `Waits.AFlushEndsAtTheTimeout...`, now `AFlushGoesOn...` | While saves go on, the flush must return, where it had to throw at the timeout. | **Reversed by design.** Nothing in it bounds a flush beside other saves, which [can now wait for ever](bugs/exit-beside-a-stuck-write-never-ends.md). |
| `known_bugs/hung-plug-in-takes-two-servers-out` | Its successor ends the hang early. | **A check is lost.** No test waits out the 10 s, or checks for `InvalidArgument` and that no server is replaced. The removed case held when run. |
| `OrderedMapRaceTest.AMergeThatARemovalOvertakesThrows` | A test of a split replaced it for a time. | Restored. It aborts if the merge's check for a missing neighbour is made to abort. |
| The known-bug cases that drained a server of 0.2, and `journal-twin-undoes-writes-of-old-release` | Their successors imitate the old release. | **Narrower.** They no longer run the real one. The removed cases for the drain and the journal held when run. |
| `ATemporaryThatIsRefused...` | A stub stands in for a `List`. | **Narrower.** It checks the fix, but on no real container. |
| `KnownBugOfRearrange.ABlockThatIsLost...` | Three tests replace it. | Stricter, with a gap: `NoElementOfAStreamIsReadWrongly` would pass if every read threw. |
| `KnownBugOfLostCache.AReadJust...` | It expects no error, and five kinds of write must be reported. | Stricter. All five precede the loss, and `LostCache.AClearOfResidentEntriesIsReportedToo` covers a later `clear`. |
| `MapCallsTest` | With an injected `DataLost`, the flush after a cache's `clear` may report it. | Stricter: no `clear` that throws may drop an entry. Not reviewed. |
| Three tests of a cache's `clear` in `LostCache` and `ReturnedShards` | They expect `DataLost` from the next flush, [in place of the `clear`](bugs/cache-clear-throws-but-drops-sound-entries.md). | The other assertions are the same. Not reviewed. |
| `Waits.AFlushThatWaitsForFrees...` | Its timeout is 1 s in place of 500 ms. | One review calls it a little looser, and two as strict. The assertions are the same. |
| `CountsUnderGuardsTest` | It went with [the fix that was undone](bugs/size-in-update-throws-after-restart.md). | **Looser, by design.** A known-bug case replaces it. |

Three more changes followed failures on a loaded machine:

- `GroupCrashTest`'s `check_accounts` waits for noted frees before it reads. Its exact count had raced that background pass. In 146 probed
  openings, the count was high twice while the pass ran, and one or two objects stayed in nine, as docs/guides/groups.md allows for an object that
  is fetched meanwhile. That a prefetch fetched them is inferred. The accounts are no longer read beside the pass.
- `Names.*` start with no servers, in place of two that they killed at once. Those could still be witnesses when the coordinator moved.
  No assertion or limit changed.
- The chaos check of an empty heap allows each mark of the mirrors 12 B more, for its epoch and count. That is its exact size.

`HotServers.*` wait for the leader's log line, where they read the log once. The log is written by a thread of its own, and in
the run that failed, the line was there a moment later.

An independent, model-run review read these last edits. It found the mark's size and `HotServers` as strict, and `check_accounts` a little looser,
since nothing read the accounts beside the pass. `ShowsWholeGroupsWhileNotedFreesAreBeingFinished` does that again.

## The changes after `8a0e721`

Four independent, model-run reviews read the test changes up to `3366993`, without running the unit tests. They found none that was eased to hide a
failure. The checks of a stand-in's cost, of format 3 and of the merge's missing neighbour are restored. These differ:

| Test | What changed | Verdict |
| --- | --- | --- |
| Two `LostCache` tests, one of `ReturnedShards`, and `MapCallsTest` | `DataLost` comes from the flush after a cache's `clear`, and not from the `clear`. | Stricter about entries. `MapCallsTest` allows that flush to throw, but does not require it. |
| `KnownBugOfLostRecords.ALeafBelow...` | It expects the refusal at 64 KiB, in place of 5,000 B. | The bug is narrower. It now reads the value back too. |
| The successors of the known-bug cases for a hung owner, a quota, the upgrade from 0.1 and a slow link | They use model servers or mock I/O. | **Narrower.** They run no real programs, and `HungOwner` does not check that a repair ends. The removed cases held when run. |
| The successors of those for `resize` and `sort` under a cap | They read `mallinfo2`, in place of a memory cap. | **Narrower.** They check nothing under the sanitizers. |

## The changes after `3dd9ab7`

An independent, model-run review read and ran those for pointer IDs and for losses beyond two copies. None was eased to hide a failure.

| Test | What changed | Verdict |
| --- | --- | --- |
| `KnownBugOfLostRecords.AHeapThat...` and `.Mirrors...` | Each vector must be right or throw `DataLost`. | Stricter. That some vector is lost was only implied, and is asserted again. |
| The two `KnownBugOfLostRecords.ALeafBelow...`, and `.AListEnds...` | They assert the typed error, and every value that is read. | Stricter. |
| `KnownBugOfLostSettings.*` | Pointers and `make` throw exactly where the record is lost. | Stricter. |
| `LostSettings.AnImportedHeapKeeps...` | It erases the spare copies, which every heap now has. | As strict: that restores its old starting point. |
| `LossOfUndoBlocks.KnownBug...` | Every read past the block must throw, and so must changes. | Stricter. `clear` had no test with packed elements, and has one now. |
| `FailedRearrangeTest.KnownBug...` | The error must be `OutcomeUnknown`, and a successor must see the whole change. | Stricter. |
| `RestoredIds.KnownBug...` | Two real imports, in place of 129 leaps. | Stricter. |
| `RestoredIds.APointerFromAnotherLife...` | One forged pointer and one sibling, in place of four real lives. A sibling's pointer throws `UsageError`, by design. | **Narrower.** `NoLifeFindsWhatAnotherMadeAfterTheExport` restores the lives. |
| `RestoredIds.ImportsAndOpenings...` | The half about imports went with the leap. | **A check was lost,** since an import still takes a block. `ImportsLeaveTicketsRoom...` restores it. |
| The chaos check of an empty heap | It allows every heap the spare copies of `pointer-id`. | As strict: that is their exact size. An import that has made nothing would be allowed 16 B too much for each. |

## The changes for guards that travel

An independent, model-run review read and ran these.

| Test | What changed | Verdict |
| --- | --- | --- |
| `PtrTest.MisuseOfGuardsIsAnErrorAndNotAHang` | Under a read guard, `free()` must throw, where a longer `store()` had to. That now works by design. | As strict about misuse, but nothing checked the store. It now must work and leave the guard's value alone, and the refused free must leave the object. |
| `GrowingValueTest.AnAppendThatThrowsChangesNothing` | An append of the value's own guard must work, where it had to throw. | It had lost its case of a `UsageError`. Restored, with an append under a write guard. |
| `TravellingGuardTest.OnlyItsHolderTakesAnObjectOutOfAField` | New. | It fails if `take_claim` accepts a field that no open write holds. |
| `Fencing.AnOwnerThatIsCutOffSeesOnlyItsOwnWritesAndSavesNone` | New. | It fails if a fenced heap does not record that it is fenced. |

## The changes for temporaries and named elements

An independent, model-run review read and ran these.

| Test | What changed | Verdict |
| --- | --- | --- |
| `SequenceRaceTest.AStandInThatIsKept...` and `.AFrontThatIsCompared...` | Another thread makes the pop, and is joined. | As strict about the race that they name: the assertions are the same, and each fails if named and temporary stand-ins trade their ways of reading. After its own thread's pop a stand-in now gives the popped element, by design, which `AConstantOneOutlastsItsElementsPop` checks. |
| `SequenceRaceTest.AWriteThatAPopOvertakesThrows` | `store` in place of `=`. | As strict. It is the call that `=` made. |
| `ElementRefTest.AnExchangeGivesTheOldValue` | It no longer reads a constant stand-in after its own thread's write. | That throws now, by design, which `AConstantOneThrowsOnceItsElementHasChanged` checks. |
| The new `Refused.*` | Each was compiled against 0.4.0. | All compile there, and so would fail, but `QUALIFIED_SWAP_OF_COPY`. 0.4.0 refused that too, with no advice. |

## The changes for first starts, groups in doubt and the end of 0.3

An independent, model-run review read and ran these. None was eased to hide a failure.

| Test | What changed | Verdict |
| --- | --- | --- |
| `LostStore.KnownBugWithTheCoordinatorsDisks...` | The open must wait, name `pool init`, and then get the first heap. | Stricter. |
| `LostStore.KeepsItsHeapsThoughAQuota...` | It calls `pool.init`. | As strict: only that lets the pool pass for a new one, and no assertion changed. |
| `MissedRemoval.KnownBug...` | The same run must keep the heap removed. | Stricter. |
| `KnownBugOfGroupJournal.LostShardsAreLeft...` | It asserts which shards are in doubt. `GroupInDoubt.*` run real pools. | Stricter. |
| The other two `KnownBugOfGroupJournal.*` | Deleted. | They needed a running program of 0.3. What an open makes of its journals is still asserted. |
| `LastCopy.KnownBug...` | A read must throw `DataLost`. | Stricter. |
| `Bound.KnownBug...` | The same write is held, and the rollback must be whole. | Stricter. |
| Both `CorruptTailInARepair.KnownBug...` | One must read the saved value, with no loss excused. The other must throw, and spare the next key. | Stricter. |
| The simulator | It gives `pool init` whenever a leader asks. | As strict about answers, since 0.4 never waited. **A needless wait went unseen,** so each hazard now allows only one init. Random runs allow more, since their coordinators keep no note. |
| `PoolOfTheFirstRelease.*`, `OldCoordinator.*`, and those for old nodes and programs in `Drain`, `Hazard`, `LargeUnsavedWrite` and `KeyRotationTest` | Deleted with the code for 0.3. | Nothing that is live lost its only test. `Rollback.*` has records with no witnesses, `HotServers.*` need load reports, and three `LargeUnsavedWrite` tests restore stand-ins. |
| `FirstStartMarkTest.*` | New. | All five fail once the mark's checks are removed, which was done in one build. No test covers the boot ID. |
| `LostStore.AnInitGivesUpNoServer...` | New. | It fails if an init ends every wait. |
| `GroupJournalTest.LostShardsAreInDoubtOnlyIf...` | New. | It fails if a whole journal does not end the doubt. |
| `GroupInDoubt.OnceTheLossIsAccepted...` | New. | It fails if `accept-loss` keeps the old copies. |
| `GroupJournalTest.AHeapOnOnePairOfServers...` | Each share must be under 100 B, where there had to be none. | Looser by [design](bugs/group-from-two-servers-torn-after-they-spread.md). |

## The changes for `reset()` on unstored fields

An independent, model-run review compared these with 0.4.0. `reset()` on a plain unstored field now throws, by design, so each holds its field in an `Owned`.

| Test | What changed | Verdict |
| --- | --- | --- |
| `PausedOwners.AResetThatFailsLosesNoOwner` | The field lies in an `Owned`. | As strict. The pause, the deadline and the assertions are the same, and the `Owned` outlasts the count of objects, so its end cannot make up for the `reset()`. |
| The chaos workload's `pile_subject.cpp` | It resets the popped field inside its `Owned`. | As strict about leaks and early frees: the steps are the same, a `reset()` that cleared the field and freed nothing would still leak, and the moves between piles still hand claims over. The `Owned`'s end would hide a `reset()` that did nothing at all, which the test above catches. |

## The change that counts silent shards

An independent, model-run review read and ran this.

| Test | What changed | Verdict |
| --- | --- | --- |
| `Credit.KnownBugAQuotaLeavesOutAShard...` | It became `SilentShard.CountsTowardItsQuota`, which fills the quota during the silence and not before. | Stricter in its bound (the quota, not 5/4 of it), and it adds a firewall and a new leader. But it lost the case of a quota that is full when the silence begins, so `.CountsTowardAQuotaThatWasFullAlready` restores that order with the new bound. Without the fix, both end with 12.8 MB of 8.4 MB in all four variants. |

## A heap on one pair of servers

`GroupJournalTest.AHeapOnOnePairOfServersSpendsNoRoomOnShares` asked for no shares at all, and now for shares of under 100 B beside a value of 1,000.
A reviewer who did not write the change read it. The shares are the fix for a torn group, and the test still fails if they carry the value, which is
the room that it was written to protect.

## The change that lets exit and fork reach every thread's guards

An independent, model-run review read and ran this.

| Test | What changed | Verdict |
| --- | --- | --- |
| `KnownBugOfStrayGuards.TheChildOfAForkReadsZeros` | It became `StrayGuardTest.ShowsItsValueInTheChildOfAFork`. | Stricter. The child must see every byte, through read, biased and write guards, with the holder alive and ended. Its guards are on a map's values, where the old one was on a `Ptr`'s; both are the same pin. |
| `KnownBugOfStrayGuards.AnExitUnderOneFails...` | It became `StrayGuardTest.AnExitUnderItSavesTheEarlierWrite`. | Stricter. The status must be 0 and the unflushed write exact, in the old case and seven more. Six have a timeout of an hour, so waiting it out fails. |
| `ExitHandlerTest.NeedsNoLockThatAWaitingTaskHas` | It asked for the first key that a task put in a cache. Now the exit comes once a put has returned, and every put that returned must be there. | Stricter: it checks up to some hundreds of keys, and always that one. The reviewer made this change, so it is not independently checked. |

The last of these failed once in 26 runs under ThreadSanitizer. A put waits if its shard has no credit at hand, and an exit gives up a call that waits.
With a count of the puts that had returned, the test failed once in 258 exits, and that was the only one in which none had: the first put
stood at `credit.needed`. No put that had returned was missing, nor when the task was held at `credit.needed`, `object.missed`, `cache.applying`
or `cache.filling`.

## Two tests that assumed too much

Each was read by a reviewer who did not write the change.

| Test | Change | Verdict |
|---|---|---|
| The program simulator's deadline for a cache's `clear` | It no longer counts time in which the simulator has frozen a thread. | Right, since a frozen caller cannot finish. It also excuses another thread's freeze, which a forced test now covers. |
| `ExitHandlerTest.NeedsNoLockThatAWaitingTaskHas` | The exit waits until one put has returned, and every put that returned must be there. | Stricter. The old test asked for a put that had not always returned. |

## The changes for partitioned eviction, racks and disks

An independent, model-run review read these, and ran all but the last and the `LargeObjectTest` and `Racks*` tests. Its own additions are not independently checked.

| Test | What changed | Verdict |
|---|---|---|
| The script `huge-value-is-evicted-before-it-is-read` | It became `LargeObjectTest.OneThatFillsMost...`. | Stricter. The sizes are the same, the reader is five times as late, and it allows one fetch where the script allowed any number. It reads one value, and not six. The script now holds too. |
| The script `cache-entry-near-the-budget-stops-flushes` | It became `LargeObjectTest.ACacheReplaces...AfterACrash`. | As strict about errors: the sizes, steps and crash are the same, and it also reads the new value. It has the default timeout for the script's 2 s, so a slow flush would pass. The script now holds too. |
| `CleanerTest.*` | It went with the cleaner. `EvictorTest.*` is new. | **Four checks of rules that still apply were lost:** a batch has one heap's objects, a hot object stays dirty, so does a stalled shard's, and eviction makes way for a late barrier. `EvictorTest.EachHeapSaves...`, `.ObjectsThatAreHot...` and `WriteBackRoomTest.EvictionMakesWay...` restore them. Each failed with a rule of its own removed. |
| The script `rack-loss-stops-saving` | It became `Racks*`. | Stricter about the coordinator: three shapes, filled to the limit, must leave the rack in 5 s and be whole in 25. **Looser in that its servers are models,** so no test has real programs save through the loss. The script's load of 84% is now past the limit. With 68%, which is 94% of the limit, it held in one run. |
| The simulator's `DataLost` | It is allowed for a key that is corrupt in a version which a restarted copy lacks. | Looser, by a limit that the promises list. Wrong values still fail, and runs without disks are unchanged. **It was too wide:** it also applied while a complete member had the version sound. It no longer does, and 4,750 seeds pass. It still does not ask that the owner has crashed, as the promise does, and it lasts for the rest of the seed. None of 1,500 seeds needed it. |
| The program simulator's leaks | They are allowed after a blackout. | As strict. A blackout crashes the program, and any crash already excused them, as the docs do. Everything is still read before and after `collect`. |

## Other second readings

Each was read, and not run, by a reviewer who did not make the change.

| Test | What changed | Verdict |
|---|---|---|
| `HotServers.SecondCopiesBecomeThePreferredOnes` | Its set-up opens heaps until two prefer the server. Under AddressSanitizer, just opening six had passed its threshold of 2%, and some had moved. | As strict. A gap of 26 s in that run's log is unexplained. |
| `Bench.BigHeap` | The run before its crash names tasks, as it had always used. For an hour it ran in pipelines, which bypassed its ledger of unflushed writes, and so it reported stale keys. | As strict. The ledger had no keys, and the six keys that it named lacked 1,220 writes, where about 1,100 unflushed ones were expected. |
| `Repair.StallsWhileThereIsNoRoom`, `PausedPool.ALocalElement...` and `UnusedCreditInASmallPool...` | See below. | As strict. Each keeps its sizes and assertions, and adds one. |
| `tests/upgrade/run` | A file marks each job's pass, since `wait` had forgotten a status. | As strict |

## A local element that was not local

`PausedPool.ALocalElementIsPoppedBesideAPushThatWaitsForRoom` failed one run in ten, and 10 of 12 with 0.3 s before its pop. The pop missed.

We first blamed the new eviction, since an older build did not fail. But that build had the test as an expected failure, which a miss satisfies too.
The test reserves 6 MiB of a budget of 8, which is all that objects can have, and its pool is not paused. So the element is saved and evicted, and the pop only raced that.
In 0.4.0 the reservations alone evicted it in 10 runs of 10, before any push. Each string is an object of its own. The newest elements that need no pool are packed ones, which wait outside their chunk.

The test now pins the element, and checks the popped value. Its sizes, steps and other assertion are the same. With the delay it passes 12 of 12, and it fails 5 of 5 if the push waits under the lock.

## A simulated server's first turn

Fault seeds with disks failed, and their author then changed how a simulated server starts: `work_soon()` replaced a first `disk_->finish()`. An independent, model-run review read and ran this.

**Verdict: the old harness was wrong, and the new one is stricter.**

- With the change undone, 10 of the first 327 seeds fail. Each restarts a server whose disk had been filled. Its greeting waits for the disk, so no frame comes, and only a frame brought the tick that tries the disk again.
- A real worker takes a turn before it first sleeps. Three real servers that were restarted on full disks all came back once there was room, with every value.
- `finish()` made the first sync at once. Now that takes a random time like any other, so a power cut can tear it.
- No limit, fault or check changed. The turn draws a random number, so a seed plays differently from before. The first 400 pass.

## Paid writes, and other changes since 2748ab41

An independent, model-run review compared these with their predecessors. It ran those of the first five rows, and only read the rest.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `Credit.AnIdleHeapHoldsLittleAndACrashedOneNone`, now `CrashedCredit.*` | No. 0.4.0 said that credit lapses with the connection. | Weaker. The idle bounds are the same, but a crashed heap keeps its credit, and only an idle crash was tested. [Now an open bug](bugs/crashed-heap-keeps-its-credit.md). |
| The server's `...LapsesWithItsOwner`, now `...LapsesAtACloseOrAnOpen` | Yes: a lapse at a hang-up sold a cut-off owner's room twice. | As strict for the new rule, with the same amounts and one more step. Its cost is the bug above. |
| `Repair.StallsWhileThereIsNoRoom` | Yes, for that reason: it made room by a hang-up. | The repair must now stay stalled after the hang-up, and end within the same 2 s of a close. The reviewer made this change, so it is not independently checked. |
| `WaitingWrite.IsNotRefusedForAPoolThatWasFullAWhileAgo`, `LargeOverdraft.PastAServersAllowanceHasItRaised` | No. Both writes fitted, and were within 0.4.0's overdraft of 4 MiB. | Weaker. They still rule out `PoolFull`, but a write that succeeded now throws. [Now an open bug](bugs/guarded-write-has-no-reserve.md). |
| `MissedRepair.*UntilACoordinatorLeads` | No. It was the expected failure of a promise of 0.4.0. | They add a check of recovery, but the stall was written into the promise and not fixed. The expected failure and the README's row are back. |
| `SizeUnderGuardTest` | No. 0.4.0 answered if no saving was needed. | A deliberate break, with an upgrade step: a call that failed only when the map was remote now always fails. It is as strict about not waiting. |
| `ClearTest.AGuardKeepsItsObjectForItsHolderAlone` | It used that call. | As strict: `space().count()` is all that `size()` does after its check. |
| `ManyThatAreHeldAtOnce...` | It relied on a free by a repeating ticket, which could free a live object. | Weaker: 3,000 shares of each object, where one had 60,000. The lost case now leaks until `collect`, and has a README row and an expected failure. |
| `ResettingACopyFreesNothingWhenTheSerialNumbersWrap` | Its last step relied on the same. | As strict about early frees. The last free now goes through a pop, because of that leak. |
| `AStandInThatIsKeptNeverGivesAnotherElement` | No, but a throw was only one right outcome. | As strict: it requires the popped element's own value. |
| `AnotherWritersChangeNeverMakesAReadThrow`, now `...ATemporaryThrow` | Yes: it required a constant name to show a later write. | As strict for temporaries. For names it is a deliberate break, with an upgrade step: `for (const auto& x : v)` beside a writer can now throw, depending on timing. |

## A stall that the test could not see

`UnusedCreditInASmallPool.ComesBackThoughTheSettlingsOwnBarrierIsRefused` ran for 600 s under ThreadSanitizer, and for over 35 s in 8 more runs of 8. Nothing was stuck, and no put threw.
The test held the barrier, and looped until the program had made no progress between two looks, a second apart. But a settling gives up on its barrier after a second and saves without it,
so the program went on, with about 300 temporaries between two looks. Only luck ended the loop. Why it used to have that luck was not found.

The test now holds the settling too, and lets both go once the program waits for the settling. It fails if the barrier waits for one, where it relied on a hang.
The pool, the work and the check that no put throws are the same. It passes 20 runs of 20, and fails 20 of 20 without the rule that it protects.

## A crash in a sort, in the program simulator

Seed 360 failed once a change to opens had moved its timing. It crashed in a `sort`, and restarted with all 57 elements in two sorted runs. The model allowed each position only
its old or its sorted value, but the promise has always been every element, in some order. After a crash inside a sort, and only then, the model now also allows a permutation of what was being sorted.
That is looser than it was, and as strict as the promise. The seeds are the same.

## A crash inside a sort

After seed 360 failed, the program simulator came to allow any order of a vector's elements if the crash came during its `sort`. A reviewer who did not write that read it.
It is looser, but only to what 0.4.0 promised. Every element must still be there.

## A group that the test took for saved

`CollectorTest.WhatWasInHandAtAFlush...` failed 4 runs of 200, and 9 of 40 with a delay before its group. It took two evictions to save that unflushed group, but both objects
can be saved ahead of it. The test now evicts a third, in a later batch. A second reader agreed with the cause, and proposed this over rewriting an object, which was looser.

## Twins that a move brought together

`LossInRearrange.TakesOnlyTheLostChunksOfPackedElements` failed once under ThreadSanitizer. The run was slow enough for the pool to even out, which moved shard 3 onto the two servers of shard 2.
The test then killed those, and lost a block with its twin. With a delay of 3 s before the kill, 1 run of 40 failed, and none of 40 without evening out.

The program got `DataLost`, which is all that is promised once both copies of a shard are gone. The leader cannot keep twins apart: a twin is in the next shard on another pair, so among three servers
nearly every move would be forbidden, and during a drain there is only one pair. So the tests of lost shards now run in a pool that does not even out, with the same assertions, and the promises name the case, as they did for mirrors.

**An independent, model-run check: the test was right, and the change is not as strict.** It read the code and the documents, and did not repeat the 40 runs.

- The test asserted what the promises then said: losing a block and its twin "takes three servers, or two in a pool with no room for twins". A pool with default settings broke that with two. So it had found a bug, and the promise was lowered to fit.
- The assertions are the same, and they catch every mistake in making or reading twins that they caught before. But no test of lost shards now runs with the default settings, although one suite failed, and none shows the case that the promise now leaves out.
- The harm is bounded: it takes the loss of both copies of a shard, and the answer is `DataLost`, never a wrong element. Since the old test met a move only by luck, holding the shards still is a fair way to test the rest.
- That the leader cannot keep twins apart does not show that nobody can. The owner hears of each move, and could write a twin again while it lives.

So the case is now an [open bug](bugs/move-brings-a-block-and-its-twin-together.md), with a test that forces the moves.

**The change was then taken back.** The tests run with default settings again, and the promise has its old words. The claim that the leader cannot keep twins apart was wrong: with a fixed partner for each shard, only half of the moves are forbidden.

## Clones

A model that did not write these read them.

| Test | Change | Verdict |
|---|---|---|
| `Backup.AnExportThatFailsLeavesNoFileAndReplacesNone` | It no longer expects the export of a heap in use to fail. | As strict, for the new promise. Its last step still fails after the partial file is made, and `EveryKindIsWholeInACloneAndAnExportOfAHeapInUse` checks the export that now succeeds. |
| Simulator: `Cloners::audit` | The last snapshot must give `NotFound` if no owner ever made the heap. | As strict. Each case allows one outcome, and the simulator's record chooses the case, not the reader. |

## Tests of the write path

A model that did not write these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `GcmTest.SealsATextInPartsAsItDoesWhole` | Removed with the calls that it tested | Nothing is lost. |
| `SharedSendingTest.FramesArriveWholeAndInOrder` | A third helper takes single steps | Stricter. |
| `OutboxTest`, `OutboxGroupsTest` | Follow a new return type | As strict. |
| `StreamRolesAloneTest.AreLeftToTheBackgroundThreadWhileItHasACore` | Replaced by a test of `Roster::fills_cores` | Looser: the rule is tested, but not that `do_upkeep` follows it. Only speed depends on that. |

The reader then raised `DirtyPassTest.TheTaskCanKeepToTheSchedule` from 200,000 objects to 700,000, with the same bounds, since [a smaller pass now ends sooner](bugs/modest-flush-takes-the-whole-schedule.md).

## Threads that meet at cold objects

`PassingReadTest.ThreadsThatMeetAtColdObjectsSeeTheNewestValues` had not failed, but [seldom reached a tray](program-simulator.md#pipelines). It keeps its threads and objects, and adds blind puts, evictions and visitors that linger.
After an update, a visitor must still see exactly the newest number. Only while a blind put is under way may it see either of two, since the test cannot tell when that takes effect.

The changes to the evictor's and the reader's tests that came with trays only add cases. The roster's first test asks the same of a renamed field.

## Catching up

A model that did not write these read them.

| Test | Change | Verdict |
|---|---|---|
| Simulator: `CopyWatch` | A spoiled disk's copy counts once it has passed, not once all have. | As strict. It trusts the same verdict, sooner, and also guards that copy sooner. Reads are checked as before. |
| `Disks.AServerThatWasStoppedTakesShardsAgain` | It sets `restart_wait` to zero, which is the old drain. | As strict. `CatchUp.RacksRestartInTurnWithNoDrain` covers the new default. |
| `ReplicaTest::fill_state` | It skips notes that name no heap. | As strict. |

## Pacing, neighbours, trays and mixes

A model that did not write these changes read them, and ran nothing.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `DirtyPassTest.TheTaskCanKeepToTheSchedule` | Yes: it required 200,000 objects to take 680 ms, which was the bug. | As strict. At 1 µs an object, the schedule now binds only above 680,000. The bounds are the same, and a new test holds 100,000 to 100 ms, though not to an even pace. |
| `MadeTogetherTest.*` | Partly: it counted chores' reads, and an earlier guess could fetch the measured object. Another failure was a real race, which was fixed and is now forced. | The exact counts are the same. Slightly narrower: each stride has a new thread, so it no longer tests a change of stride. |
| `PtrStreamTest.*` | Only in that a thread kept its habits from earlier tests in the process. | As strict. Three bodies moved to new threads, with the same bounds. |
| `NotedFreesTest.*` | Yes: its 200 spare IDs kept guesses from an object, and so avoided a bug. | Stricter. They are gone, and a new test makes such guesses. |
| `ThreadsThatMeetAtColdObjectsSeeTheNewestValues` | No, but it seldom reached a tray. | Stricter about writers and outcomes, and still exact after an update. **Looser about readers:** three threads used to visit each key, and now one does. Readers meet only within one pipeline, so ThreadSanitizer no longer sees two threads visit one object here. |
| The program simulator's mixes | No. | No check of an old mix is weaker. **The coverage is thinner:** the same 400 seeds pick among 23 mixes, not 14, so each old mix gets about 39% fewer runs. It would take about 660 to make that up. Earlier seed numbers, such as 360, no longer replay their cases. |
| `Disks.PowerCutsDuringRepairsCallForNoOperator` | It was the expected failure of a bug that is fixed. | Stricter: the pool must become whole without `accept_loss`. |
| The server's fuzzer | No. | Stricter: it adds a reader and a check for leaks. It picks among ten actions, not eight, so an earlier input plays differently. |
| `StreamRolesTest.*` | No. It follows a rule that moved to the roster. | The assertions are the same. Its thread now takes turns only while the roster finds it steady by the real clock. |

Both of the looser changes were then made up for, as the reader advised. The test of cold objects also runs with three readers for each key, and the program simulator runs 700 seeds.

| `SubstitutesCheck.KnownBugAPulledWatermarkMakesAnUnusedDiskSeemOld` | Replaced by `APulledWatermarkCountsOnlyIfItWasSavedInTheSpan`, whose page has a date | Stricter for a dated page: the same disk must pass, and must be old if the date is one epoch later. `CatchUp.AcceptingALossKeepsASubstituteThatWasSentNothing` covers the sending of the date. It dropped the undated page, which still fails, so the reader restored that as `KnownBugAnUndatedWatermarkMakesAnUnusedDiskSeemOld`. |

## Hidden fields, overlapping guards and guesses

A second reader, a model that wrote none of these, compared each with the test that it replaced.

| Test | Verdict |
| --- | --- |
| `KnownBugOfStrayGuards.FreesWaitForAsLongAsTheHoldersGuardsOnOwnersOverlap` | As strict, but its fix [lost data and was reverted](frees-among-guards.md). The old test is back unchanged, and the three of `OverlappingGuardsTest` that required the early free went with the fix. |
| The three `UnstoredFieldsTest.OneInAPrivateVector*` | As strict, but the refusal [was reverted](bugs/owning-field-in-a-private-vector-leaks.md), and its tests with it. `KnownBugOneInAPrivateVectorIsFreedOnlyByCollect` is back unchanged. |
| `RestoredIds.ObjectsAreStillFetchedAheadInTheOrderOfTheirMaking` | As strict. The reads and assertions are the same. It first waits until guesses are allowed, and fails if they never are. |

## Moved stand-ins and dangling forms

A second reader, a model that did not write e1c2b65a, compared its two tests with those that they replaced.

| Test | Verdict |
| --- | --- |
| `NamedElementTest.KnownBugAConstantCopyThatPassesForATemporaryShowsAnotherThreadsWrite` | As strict, but its fix [was reverted](named-elements.md#moves), with it and the three tests that required an exception. `KnownBugAConstantCopyThatIsMovedShowsAnotherThreadsWrite` is back unchanged. |
| `known_bugs/reference-outlasts-a-temporary` | As strict. The two forms that it dropped are now `Refused.LOOP_IN_DEREFERENCED_*` and `Refused.GENERIC_*`, and it gains the view in a private field. |

## A drain before its servers had joined

`Clone.StartsAgainIfBothServersOfAShardAreDrained` failed 4 runs of 12. It asked for a drain before its two new servers had joined, and a pool of two rightly refuses that. It now waits for them.
A second reader agreed that the test was wrong, and that it is as strict.

## A substitute that can never pass

`CorruptTailOnDisks.KnownBugAnUncheckedSubstituteIsNotWaitedFor` asked for [a value that could be stale](bugs/unchecked-substitute-is-not-waited-for.md#what-no-fix-can-reach). Its history is now `KnownBugIsDataLostIfTheSubstitutesDiskMayBeOld`, and three new tests require the value where the substitute can pass. The model's excuse for that case now also covers a holder whose disk has nothing of the shard, which is looser.

A second reader upheld both. The promises at 499a7529 already had this limit. With the unchecked copy's word counted, the old history reads its value,
and `IsNotTakenBackOnTheWordOfAnOldDisk` reads a stale one. The model's excuse is wider than the limit, as it was before: it also covers a copy that passes later. Only the three new tests check that case.

## Disks that seemed old

Both `KnownBug` tests of `copy_check_test.cpp` built a state that an old disk gives too, so passing it could give old values. `KnownBugADiskThatWasMadeCompleteUnawaresSeemsOld` is now `UnawareDisk.*`, where the real leader makes the record, and `ADiskFromBeforeTheEndOfItsFillIsOld`. `KnownBugAnUndatedWatermarkMakesAnUnusedDiskSeemOld` is now `AnUndatedWatermarkCountsOnlyIfNoOtherSpanHasItsWrite`, whose member remembers its earlier span, and which requires both verdicts.

A second reader upheld both. `check_spans_of_disks` was narrowed to records at least as new as the disk's after seed 7521432. That check is new, so nothing that was checked before is lost.

Seed `9103599 --disks` failed before the leader's count of rejoined copies changed: `CopyWatch` objects when the simulator's own `accept-loss` gives up a shard that it had already found beyond telling. The check seems wrong, and is unchanged.

## Full pools and quotas

A second reader found `Credit.AFullPoolOfLargeShardsHasRoomToRepair` and `Credit.ATinyHeapOnSilentServersLetsItsTenantGrowUnderANewLeader` as strict as their `KnownBug` forms, with the same histories.
`Backup.OfAHeapThatFilledItsQuotaFitsThatQuota` had halved the quota of the case that it replaced. It has 32 MiB again.

## Takeovers that stand for a crash

`take_over` now asks for a [handover](handover.md) first, so tests and chaos clients that use it as a crash pass `wait_for_owner = 0`. A second reader judged them as strict: with no wait, the open sends the same request as before and asks for no handover, and no assertion changed. No use was missed. Bare sessions, as in the pool's simulator, wait for no time by default, and the upgrade fixtures' writer ends by `_exit` for its crash. The other uses, in `keys_test.cpp` and `forks.cpp`, stand for no crash.

## Three reverts

A second reader confirmed that none of the twelve tests that 35247a75, e63a39c9 and 0990fb8f removed or renamed is in 499a7529.
Against that commit their four files have only added lines, so its suite is no weaker.

## The fixes after 0.5.0

An independent, model-run review compared the changed tests, checkers and simulators at `08b90947` with 0.5.0. It read them and ran none.

| Test | Change and reason | Verdict |
| --- | --- | --- |
| `CatchUp.RacksRestartInTurnWithNoDrain` | Its stalls had been switched off, and are back. Renames of the `synced` mark now draw from a random stream of their own. | The test is as in 0.5.0. The review did not see this change. |
| Simulator: the faults of `--disks` | Failed reads are a new fault, and a third of the damage now garbles the log's end. A coordinator's refused change is a violation. | Stricter. The seeds are the same, but give other schedules. |
| Simulator: `check_spans_of_disks` | It skips a process that the record names at another address, since it judged a refused twin by the other's record. | As strict. Only twins reach the skip. |
| Simulator: `--racks` (new) | It checks the leader's claim of health against the servers, with 4 s of grace. | Excuses nothing in the older checks. |
| Simulator: `--forgets` (new) | `DataLost` is allowed while the record calls the shard lost, and for any corrupted key. | Older modes are untouched. **Wider than needed:** the second excuse needs no forgotten server. The first now ends before the audit. The review did not see this change. |
| Simulator: `--accepts-losses` (new) | The watch on last copies stops at the first call. The pool may need an operator, and only reads are audited if a shard stays lost. | Older modes are untouched. **It finds wrong reads, but no needless loss of a shard after that call.** The last two excuses now apply only if the call was made. The review did not see this change. |
| Simulated nodes, `ModelPool`, `MemoryStore`, `LifelineTest`, the fuzzers | They follow the protocol: servers are dialled, refused ones redial, and pools have identities. | As strict. No assertion changed. |
| `Placement.LosingAWholeDomainLosesNothing` | It called a pool healthy with both copies in one rack. It now counts those shards exactly, and requires health otherwise. | The old one was wrong. Stricter. |
| `ArchiveTest.ARemovedHeapLeavesTheDisk` | The disk also holds the empty `synced` mark. | As strict. The list is exact, and the bound is the same. |
| `PoolWithDisks.AShardThatIsDamagedInAPowerCutIsNotCalledHealthy`, `tests/upgrade` | One more assertion, and an upgrade from 0.5.0. | Stricter. Older upgrades keep their load and seeds. |
| The program simulator's model, `farheap-chaos` | They name `OutcomeUnknown`, which is no longer an `Unavailable`. | As strict. They accept the same errors. |
| `fail_at` in the pairs of calls | It catches `PartlyDone`, for the same reason. | **Weaker.** It also accepts that for an injected `PoolFull` or `DataLost`. |
| `ExitBesideAStuckUpdate`, `ExitHandlerTest.SavesEveryObjectThoughAnotherThreadHoldsUpAContainer`, `PipelineEndingTest.AnExitInANoexceptVisitorDoesTheSame` | They required status 74 for a lost write. An exit must now save it and give 0. | Stricter. `OfAMapFailsAndSavesAllElse` keeps the failing path. |
| `LoopTest`: `try_visit`, `UnseenFailure` | `visit` now throws, and a dropped failure fails the next flush. | As strict, with more assertions. |
| `LoopTest.ADestroyedCoroutinesVisitsAndCancelledWritesNeverRun` | A dropped write is now made, so the test cancels its writes. | **Weaker.** No test destroys a coroutine that awaits a put or an erasure. |
| `GroupTest.SeesItsOwnChangesWhichOthersSeeOnlyAtTheEnd` | A plain read in the body now sees the group's writes. | The old expectation was wrong. **Weaker:** it was also this test's only check of what others see. |
| `GroupBodyTest.MayLoopOverAListMapThatIsNotResident` | It looped over a `HashMap`, which a group now refuses. | As strict. `ReadInGroupTest` checks the refusal. |
| `VectorTest.WorksWithAlgorithmsAndViews` | The algorithms run in `rearrange`, since other iterators only read. | **Weaker.** It drops `std::ranges::sort` and `std::ranges::transform`, which still compile there for numbers. |
| Container, API and fault tests, the mixes and the chaos workloads | New syntax: named guards, `load()`, `share()`, `evict(i)`, `get()` and the range of `rearrange`. | As strict. Limits, timing and seeds are the same. `v[i] = x` now reads first. |
| `ElementRefTest`, `NamedElementTest`, `ElementWatch`, `TemporariesTest` | Cases of named stand-ins, arrows and writing iterators are removed or rewritten. | Those forms no longer compile. `Refused` and the table of statements check that. |
| `SequenceRaceTest`, `NamedElementTest`, `EndedContainerTest` | `c[i]` reads at once, so it gives the value from before a later write, pop or close. | As strict. The values are exact, and one allowed error is gone. |
| `Refused` | Five cases of projections now compile and are removed. Others match new messages. | `ElementRefTest` runs such projections on a `Vector`. Eight cases match only the compiler's words, with no advice. Three of them pass with any projection, since `std::ranges::sort` takes no far structs. |
| `CsvCellsTest`, `CsvTest`, `CsvRoundTripTest`, `ExprTest.ArithmeticNeverTraps` | They required guesses about null words and marks, the old quoting, and null for an overflow. | The old ones required the faulty behaviour. As strict: each expects an exact value or error. |
| The scripts that first showed bugs, and the recording client | New syntax. | As strict. Their faults, limits and checker are the same. |
| `deadline-is-ignored-during-handover` | It takes `UnseenFailure` from `close()`, since it drops expired puts. | As strict. That follows the measurements, and the limit is still 700 ms. |
| `retry-after-unavailable-applies-steps-twice` | Its last reads wait for the pause to end, since the calls now end early. | As strict. The pause and the counts are the same. |
| `reference-outlasts-a-temporary` | Two forms that no longer compile give way to two that do. | It still describes an open bug. |
| `LoopTest.AVisitThatIsRunningAtItsDeadlineCountsAsVisited` | It cancels each earlier visit, since a dropped one that expired now fails a flush. | As strict. |
| `OneStateTest` (added since 0.5.0) | The wait of a group for a query was undone. Three tests of it give way to an expected failure, and two tests that a group does not wait. | **Weaker, since the bug is open again.** Nothing that 0.5.0 checked is lost. |

Since that review, `fail_at` accepts `PartlyDone` only for `Unavailable`, and `LoopTest.ADestroyedCoroutinesWritesAreMade` and `GroupTest.AnotherThreadSeesNothingOfABodyThatHasNotEnded` check what was lost, in the forms that it proposed.

## With the second set of fixes for 0.6

A model that wrote none of these changes read them, from 70600e23 to c6699976. It ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `Fencing.RefusesAPausedOwnerThatWakes` | It asks for a handover, since a plain open now leaves a paused owner its heap. | Needed, and fencing is checked as before. **Weaker:** only a model now checks that a plain open replaces a silent machine. |
| `farheap-chaos`: "pause and replace" | None, but half of these faults use a plain open, which is now refused. | **Weaker.** In those, the successor no longer writes while the old owner is paused. |
| `Refused`: three cases of a named or converted `Owned` | Removed, since fields now move and the statements are right. | Needed. `MovedFieldsTest` runs two. **Weaker:** nothing runs `std::move(owned.value())`. |
| A copy of the script `refused-server-does-not-stop` | It also accepts a server that stays and logs why. | **Weaker,** and no proof of a fix. The repository keeps the original, as an open bug. |
| `first-start-mark-outlives-a-pool-on-a-copy` | `pool init` runs as if on another machine. | As strict. It shows what is still open, and `FirstStartMarkTest` checks the fixed part. |
| `loop-over-a-transformed-member-reads-freed-memory` | The faulty loop no longer compiles, so it is built apart from the control. | As strict. Only the library's own message counts as a refusal. |
| Expected failures in `BorrowedRoom`, `Credit`, `OneStateTest`, `SpentCopiesTest` and `UnstoredFieldsTest`, and the program simulator's seed 230 | They now require the right result, or a refusal of the hidden field. | Stricter. Faults, loads and seeds are the same. |
| `Simulator.KnownBug*` | Three seeds are removed, and one gives way to a seed that still shows its bug. | As strict: they could only pass or be skipped. `StuckCheck` and `OneReview` force the fixed cases. Seed 9201636 was a false alarm, which the checker can still give. |
| `SpentTicketsTest` (now `SpentCopiesTest`), `FreshSerialsTest`, `UnstoredFieldsTest.ManyThatAreHeld…` | Tickets are gone, with their tests. `reset()` no longer throws, but storing or exchanging a spent copy must. | As strict. The same objects must survive or be freed, after as many moves. |
| `LentClaimsTest`, `SharedFromUniqueTest`, `OwningValuesTest`, `PausedOwners.AFieldThatAGuardAssignsIsKeptAndCounted` | A guard refuses an assigned copy, so they construct it in place. Some expect or allow the failure that a flush then reports. | As strict. The assertions are the same, and only that message is allowed. |
| `SwapBesideUpdateTest` | It runs for a temporary and a root. The paused flush is released before the swap ends, since a swap of roots now saves. | As strict about the deadlock. The temporary keeps the old pause, and the update must still end first. |
| `ChangedKeysTest.EachBuildReadsEveryKeyOnlyOnce` | It uses a `HashMap`, since every opening now reads an ordered map's keys. | The old one required the shortcut that missed a changed order. The bounds are the same, and a new test requires the refusal. |
| `ReadInGroupTest.ThrowsNothingThroughItsReaderToStartAgain` | It evicts the key again after the new brief wait. | As strict. It reaches the same release, and needs the same sum. |
| `ReturnedCopy.IsConstant` | The result of `get` is no longer `const`, so each way to write to it is checked. | As strict. |
| `CollectorTest`, `UnstoredFieldsTest` | Classes list their private fields, and a swap between heaps starts from a temporary. | As strict. The old forms are now refused. |
| `AppendTest.TheNextHandleFreesWhatACrashedOneLeftBehind` | The leftovers must be gone before the append. | Stricter. |
| `VectorTest.WorksWithAlgorithmsAndViews` | It uses `std::ranges::sort` and `std::ranges::transform` again. | Restored. |
| `ReadInGroupTest.AReadOfAWholeMapIsRefused`, `ConnectionTest`, the table of statements | More assertions and cases. | Stricter. |
| `ModelPool`, `ModelServer`, `MemoryStore`, the simulated nodes | They follow the protocol, and have new faults that are off by default. | As strict. No assertion changed. |
| `CgroupTest`, `MachineMemoryTest`, `RestoredIds`, `ServerWithDisk`, `StrayGuardTest`, `ElementRefTest`, `OwnersTest` | New paths, names or syntax. | As strict. Values and limits are the same. |

Since that review, `Fencing.APlainOpenReplacesAnOwnerWhoseHostVanished` checks the first, and `farheap-chaos` replaces a paused owner by force, both in the forms that it proposed. `MovedFieldsTest` runs `std::move(owned.value())`.

## Eased tests, restored

A model that had made none of the earlier changes read each, and ran it. Its own changes to [the simulators](strict-checkers.md#restored) have had no second reader.

| Test | What had changed | Now |
|---|---|---|
| `UnroutedNewcomers.*` | Six newcomers became three. | Both, after [a fix](bugs/six-unrouted-newcomers-condemn-the-old-servers.md). They cover `ACrowdOfUnroutedNewcomers*`, which is gone. |
| `Repair.RacesWithWrites*` | It stopped requiring tombstones, since no ousted copy needs them there. | Right, but nothing then checked them beside a race. A second case has an ousted copy, and requires them on both members. |
| `WaitingWrite.ThatCopiesALargeValue*` | The first guard was taken and used before the pause, since the saved value could be evicted. | The old test was wrong, and the three guards that need the fix were unchanged. The first change had left the outage, and is back in it. |
| `tests/upgrade/run` | Seven old examples could fail to compile for any reason. | Every error must match that example's retired form. |

## With the last fixes for 0.6

A model that wrote none of these changes read them, from 8ff85b12 to e0157b85. It also repeated most of the new tests that race threads or lose shards, on two busy cores and with no sanitizer. None failed.

| Test | Change | Verdict |
|---|---|---|
| `FlippedBit*`, `FlippedRecordBit*` | One bit must be corrected, where it had to end the server. The death tests flip two. | Stricter. Nothing flips two bits in a table's range or a container's name. |
| `CopyThatMakesWay.*`, `StalledTakeover.*`, `TwoPoolsWithNoIdentity.*` | The old expected failure's history must now end well. A harder one is the expected failure. | Stricter. |
| `LostRecords.KnownBugAListEndsAtItsFirstLostNode`, now `LostListNodes.*` | They use `for_each_sound`. | Stricter for that call. **Weaker:** no test requires that a plain loop throws at a lost node in the middle. |
| `Domains.KnownBugAnOverfullPool*` | Only its name. | As strict. `TwoRacks.*` has the fixed part. |
| `ReadInGroupTest.ThrowsNothingWhateverChangesWhileItWaits`, now `OvertakenBodyTest.*` | Two of its three bodies are no longer `noexcept`. No run may see a mix. | Stricter on answers. **Weaker, since that read can end the process again.** It had also lost its check of the last sum, which is back. |
| `ClearDropsNoOverwriteThatFollowsANewEntryThatItKeeps` | None, but its computation now waits before `hold_tickets`. | As strict, with `...ALargePutThatItKeeps`, which still waits there. |
| `LossOfUndoBlocks.AStream*` | They required the loss of all after a lost block. Now just that block's elements must throw. | Stricter. |
| `UnroutedNewcomers.*`, `Repair.RacesWithWrites*`, `WaitingWrite.ThatCopiesALargeValue*`, `tests/upgrade/run` | [Restored](#eased-tests-restored). | Stricter. The first has every fault of `ACrowdOfUnroutedNewcomers*`, and asks for more. |
| `RotationWithABareUser.OneThatIsSlowToReturnIsNamed` | Its user now answers during `retire`. | As strict. A second test has the user that does not. |
| `Simulation::forget_the_dead` | It waits a second, and runs `accept-loss` if two servers are dead and the leader holds the heap back. | As strict on data: the audit excuses nothing for it. The wait comes after the last fault. It does not check that the leader was right to ask. |
| `--losses`: its faults, and `known_bugs.cpp` | Two kinds of fault are back, and the two known issues that they reach are recognised. | Stricter than at 8ff85b12, which left those faults out. **Weaker than the mode as first written:** a heap with no trace gets no audit, and saves that an old disk lacks may go. That was widened to a second of a damaged log after a seed failed. Each needs a destroyed last copy and 25 s of waiting. |
| `await_restarts` | The operator forgets again a disk that a stopping server names. | As strict: the limit is still 120 s, and it applies only to destroyed shards. |
| The simulator's limit, and the program simulator's model | A journal counts unless a loan covers it. Three excuses are gone. | Stricter. One of 11,000 fresh seeds of the program simulator failed, so another compiler's schedules can fail. |
| `dead-machine-passes-for-a-paused-owner` | It waits 40 s for rare probes, not 70, and then goes on if the socket is full. | **Slightly weaker:** on an old kernel, a late fill can give "held" where it gave "skipped". From Linux 6.15 on it cannot show the bug. |
| Nine folders of `tests/known_bugs` | Removed, with their fixes. | Each has an ordinary test. `QueryMemoryTest.ALongList` has 100,000 values for 300,000, and `TheOldValueIsKeptOnlyIfAFieldLeavesIt` counts copies, with no outage. A narrower `moved-server-retires-this-pools-keys` is an expected failure. |
| `.ci/run upgrade` | It is now part of a whole run. | Stricter, but skipped where no network namespace can be made. |

`PingedOwner.HasNoPingsPiledUpOnItsConnections` stops waiting for answers after 60 s and does not count them, so on a very slow build it checks less.

## The changes for `pool recover`

| Test | Change | Why |
|---|---|---|
| Those that empty or restore etcd | An operator runs `pool recover` at once, and never with `--force`. Their other checks stand. | The pool now waits for it. |
| `MissedRemoval.*`, `OldRemoval.*` | The heap must stay closed and listed until `heap remove`, where it had to be removed unasked. | No leader guesses that any more. |
| The simulator | Coordinators keep notes and may lose them, etcd restarts, and it goes back whatever the witnesses have lost. A doubt with no cause is a violation. | Stricter |
| Its watch on copies | `accept-loss` may give up a lost shard's whole copy once no owner is left who knew it to be whole. | Nobody could show that, and its `DataLost` was allowed already. Seed 48 of `--losses --disks` has it. |
