# Tests that the fixes of 0.8 changed

A second, model reader, which wrote none of these changes, read the difference from 0.7.0 of every test, checker, script and page of the manual. It read up to b033ad15, and built and ran nothing.
The rows that say **Mended** were changed after that reading.
Each verdict is against the manual of 0.7.0. Files that only gained tests, assertions or modes are not listed. No existing seed, count of seeds or time limit was changed.

## Weaker

| Test | Change | Verdict | What would mend it |
|---|---|---|---|
| The simulator's check of a sealed heap | A heap may end sealed with no old disk, if it was frozen and any server has lost its data. | A new excuse, wider than the manual's. It asks neither that etcd was in doubt, nor that the missing server could bring a record back. Such a seed also skips the checks of stops, clones and health. | **Mended** in part: `give_up_frozen_heap` requires that etcd was restored or in doubt. It still does not ask what the missing server held, and these seeds are not counted. |
| `ForgottenWitnesses.TheHeapWaitsForItsLaterServers*` | It expects one more owner epoch, since the thaw fences a silent owner. | The old test was right by "silence never takes a heap". The new one asserts that the heap is released with nobody's word. | Keep the heap shut until that owner shows its record, or `heap release`. |
| `Rollback.OfARecordThatOnlyTheOwnerHas*` | The owner must get `Fenced`, where it had to go on saving. | As strict about epochs, and weaker for the owner. 0.7 named that error only under `--force`, which this test does not use. | State it among the promises, as a cost. |
| The two `LastCopysCheck.KnownBug*` | They are ordinary tests that ask for "not emptied", and no longer for "sound". | The loss is fixed. The wrong inference is not, and no test is now expected to fail for its needless seal. | **Mended:** they are `KnownBug` tests again, with the old expected failure beside the new assertions. |
| `ReturnedDisk.IsOldIfItLacksItsSubstitutesFirstWatermark` | It expects a seal in place of `DataLost`. | The seal is what the manual promises for an old disk beside a lost one. But the test no longer opens or reads anything. | **Mended:** an open must be refused, and a clone must have every key, and the old disk's value of the first. |
| `Flash.AValueThatWasReadEarlier*`, `Flash.ADriveThatGivesNothing*` | They drop the reply, where each read had to give a corrupt value. | A refusal is now right. But an answer of "absent" would pass too, and did not before. | **Mended:** each read must give `kNotServed`, or an object that is corrupt. |
| `ShortMemory.ValuesTooSmallToSpill*`, now `KeysThatCannotSpill*` | Its values have 0 B, not 40. | The old premise is gone, as such values spill. But no test now buys credit for small values to the end and checks that each save is taken. | **Mended:** `SmallValuesUseUpTheCreditBeforeTheMemory` runs the loop with 40 B, and has the old assertions. It takes 8 s, and passed once in 210 s under ThreadSanitizer, so the sanitized builds skip it. |
| Python's `test_an_exit_saves_despite_open_streams_and_busy_threads` | It has three more threads and a slow finalization, but each thread sleeps 1 ms between calls. | Stricter in kinds, and weaker in timing: the thread that looks keys up is now seldom in the library at the exit. | **Mended:** `spin` runs with no sleep. |
| Python's `test_workers_save_the_heaps_that_they_leave_open` | It empties the fork server's list of preloaded modules. | The default list is no longer tested. | **Mended:** only the test that opens a heap at import empties it. |
| The program simulator's `--migrations` | During a migration it excuses any `UsageError` that says `migrate_root` or "removed". | Only the new mode has it. It covers every container and every read, and the manual only writes to the old root, frees, and its ended handles. | **Mended:** "removed" is excused only in the mix that is migrated, though in any of its calls. |
| `tests/known_bugs/run` | A case that is marked `# slow` runs only if named. | No older case has the mark. Six new ones do, so CI only compiles them. | Say so beside them. |

## The old test was wrong, or the new one is as strict

| Test | Change | Verdict |
|---|---|---|
| `SubstitutesCheck.*`, `LastCopysCheck.CountsNo*`, `CopyCheck.AFillAfterALentSpan*`, one `StuckCheck` | A waived last copy is `kBehind`, not `kOld`. | As strict. The inputs are the same, and none passes as sound. |
| `Disks.AnOperatorCannotAcceptACopyThatTheOwnerKnowsToBeOld`, now `OldDisks.GiveOnlyACloneIfNobodyButTheOwnerKnows` | A seal in place of a lost shard | As strict, and closer to the manual. It checks the refusal and the clone. |
| `ForgottenWitnesses.AnOperatorIsWarned*` | The heap is sealed and cloned, where it went on in place. | The old test asked for a second history, which lost data. The promise has changed with it. |
| `MissedRemoval.*`, `OldRemoval.*`, `LostStore.ARemovalStands*` | `heap.remove` has `force`. | The old tests were wrong: that owner may be alive. `freezing_test.cpp` checks the refusal. |
| The simulator's `--forced-recoveries` | A shard that is on record as lost may throw while faults last. | Only the new mode has it. The final audit is the usual one. |
| The simulator's servers | They may have several workers. | With one, the draws are the same. |
| The program simulator's `is_gate_shut` | A migration's gate may delay a call too. | Only while one runs. The manual states the wait. |
| `InheritedClaimsTest.ACloseFreesWhatOnlyCopiesKeep`, `ACloseSaysNothing*`, two `OwningValuesTest` | A close keeps what a live copy names, and throws. | The old tests contradicted the manual. The others reach their stale copy through `collect`, and assert the same. |
| `LostCache.ClearDropsAll*` | `empty()` and `size()` throw `DataLost`. | As strict. The manual allows it, and "not empty" was a guess. |
| `OutboxRoundsTest.*` | They call `send_all`, and the known bug must pass. | Stricter. That is what a flush now calls. |
| `ReplicaTest.ALateRepeat*` | A repeat that no watermark covers is refused. | Stricter. The key must still be absent. |
| `Flash.AWriteThatSucceeds*` | It is two tests, with real reads and writes. | Stricter. |
| `ServingTest.ABadAddressIsRefused*` | The port in use is tried with a plain open. | The old test required the bug. A takeover beside another program's port now opens, and serves no metrics. |
| `StricterLayouts.ABitFieldOfALargeStruct*`, `LayoutTest.TheTextIsFixed` | A width that was not stored must be confirmed. One row has `as=`. | Stricter. A new test compares both ways with the text of 0.7. |
| `Backup.*`, `ExportFile.*` | The suffix of an unfinished export | As strict |
| `ServerWithDisk.HandsOnTheLastCopies*` | Its body is shared with a full disk's. | Stricter |
| `Release06.*`, now `StoredRelease.*` | It runs for 0.7 too, and first lengthens the new etcd's log. | As strict. Without that, loading the keys would itself be a restore. |
| Python's `test_an_exit_that_loses_writes_says_so` | The write must be lost, with one message and status 74. After Ctrl-C the status is the signal's. | Stricter, and the rule of C++. |
| `PushdownTest.test_polars`, `tests/python/run` | More filters, and two more Pythons | Stricter |
| CI's `upgrade` stage | It starts from 0.7.0, not 0.6.0. | As strict. The manual now sends a pool of 0.6 through 0.7, and what 0.6 stored is still opened. |
| The program simulator's `Storm::hold_ballast`, which is new | After a failing seed, it rests 1 ms after a refused call. | The test was wrong: it spun with no simulated time passing. No check or limit changed. |
| `MigrationGateTest.APutThatHasWaitedForRoomChecksAgain`, which is new | It freezes the root only while the put is outside the gate. | The first form was wrong: a migration drains the gate before it freezes. |
| The script `server-that-returns-after-accept-loss-drops-new-writes` | It clones the sealed heap, and checks the clone. | As strict, with the same faults. Three ways to pass by a refusal now fail. A clone that does not open still counts only as unclear. |

## The manual

| Page | Change | Verdict |
|---|---|---|
| Operations: when etcd is lost | An owner that the leader cannot ask gets `Fenced`. | Weaker. It happens without `--force` too, and releases the heap. The promises still say "silence never takes a heap", and "nothing is lost; open heaps read and save". |
| Operations, and the command line | `accept-loss` seals a frozen heap. A server with its copies does not stop. `heap get` and `heap roots` refuse a sealed heap. | Less available, as the [cost of a fix](one-history.md#what-it-costs). |
| Failures: with disks | A last copy that "seems to lack a saved write" seals the heap. | Right for an old copy. For a sound one it is the open bug above, which reads here as a rule. |
| Servers: disks | A checkpoint goes without a value after 30 tries. | An open bug that reads as a rule. The disk has that value sound, in the files that the checkpoint replaces. It takes a bad page of flash, and no twin for 30 s. It has [since been fixed](bugs/checkpoint-leaves-out-an-unreadable-value.md). |
| Sizing: flash | A drive's errors no longer end its server. | Stronger |
| Types: changing a type | Copied owning fields behind a `Ptr` are freed only by `collect`. No object gives one up meanwhile. New writes wait for 50 ms at a time. | Narrower than 0.7, whose way lost data. The first is a leak that reads as a rule. |
| Types: what is compared | A root of 0.7 learns its formats and inner codecs from the first new program. | No weaker. It is silent, so it belongs among the limits. |
| Python: filters | DuckDB's tests of durations do not reach the servers. | A broken promise became an exception. No scanner is given them, and the answer is right. |
| Python: one state of a frame | Two scans of DuckDB can see two states. | Called a known issue, with a test. |
| Python: types and versions | NaN, mixed lists, DuckDB before 1.2 and Polars before 1.33 are refused. | Changed, and loud. The changelog has the steps. |
| Upgrading | Nodes and programs of 0.6 must go through 0.7. | Narrower, as in each release, and the changelog has the step. |
| Exits, and scrubbing | An exit saves past a visitor. A disk's files are renewed weekly. | Stronger |
| The README's known issues | A server that the leader did not know of, and a version's number, link to `sleepers_test.cpp`. | That has only the test of a limit. Neither has a test that is expected to fail. |
| The changelog | "A value that cannot be read reaches no checkpoint." | It leaves out the checkpoint that goes without it, above. |
| Limits | Only links | No bug has become a limit there. |

## From 97a46315 on

Another second, model-run reader, which wrote none of these changes, read every test, checker and benchmark that changed or went after 97a46315, up to 3d4b0ce6. It ran only what a row says.

It also read the rows above that say **Mended**, which their author's changes had left unread, and found each as it says. Three rows above have since changed: the two `LastCopysCheck` bugs and the fencing of a silent owner are fixed.
`ForgottenWitnesses.TheHeapWaitsForItsLaterServers*` still expects a fence, which is right, since its owner has no lifeline.

### Weaker

| Test | Change | Verdict |
|---|---|---|
| `LostSettings.*` | Sanitized builds had 12 shards in place of 64. | A smaller workload for a fault test that had failed. It was taken back, and [the pool was made faster](cost-of-waiting-repairs.md). The fixture is as it was. |
| `Rollback.OfARecordThatOnlyTheOwnerHas*`, now three cases | The owner goes on if every server is heard. The fence is checked where one is missed. | The old test asked for a loss, and the first case is 0.7.0's again. But the third no longer required that the lost epoch be reached, so its check of each frame could have been empty. **Mended,** and run. |
| Every `Bench.*` | The warm-up ends after 3 s. | Slow builds check fewer accesses before the run. Each run with a fault has its data, rate, length and fault as before, and so has the last check of every key. The load has already filled local memory, so those runs still miss. Without the flag no benchmark changes, and with it `main-job` is not `full_size`. |
| `Bench.Features`, now three tests | Repeats scale with `--scale`. | All five groups still run, on every object, a hundredth as often. It has no fault. At the default scale the benchmark is the same. |

### The old test was wrong, or the new one is as strict

| Test | Change | Verdict |
|---|---|---|
| The simulator's "the heap stayed frozen" | A heap that waits for an owner which ended unseen is released by the operator. | The old check was wrong: no node can tell that owner from a silent one, whose heap may not be taken. The new one is stricter. It goes by the simulator's own list of living owners, allows no seal, and keeps the whole audit. A release that nobody asked for is a new violation. |
| `SilentThroughARecovery.KnownBug*` | Ordinary tests | Stricter. What is still open has its own expected failure. |
| The chaos tests' last audits | They overlap. | As strict. Each has its own heap, process and limit, all faults have ended, and they share only `Report::add`, which locks. |
| `Chaos.Catches.*` | Two episodes run at once. | As strict. The same seeds run, and two of five must expose the bug. |
| `hot-server --moves` | Without `--rebalance`, heaps prefer each server in turn. | It changes the benchmark: the split is even, as its description says, where it was a matter of chance. Its figures before and after cannot be compared. No page of the manual has one. |
| `sleeping-tasks`, which is new | Each thread has arrivals of its own. | An easier job than its first form, at the same total rate. No older companion's arrivals changed. |
| `Bench.FullPool` | Its last check is batched. | As strict. Every key is compared, after the timed work. |
| `PlainPointersTest.SoItDoesBesideManyMovesOfOwningFields` | The free is set aside before the moves. | The old test needed the moves to end within 10 s. The moves' barrier must still leave the free unsaved. |
| `ServingTest.GivesEachRoots*` | It no longer waits for its prefetches. | Stricter |
| `KnownBug` tests of `ServingTest`, `LastFlush`, `LossyExport`, `UnreadValue`, `PublishedOnAnOldDisk` and `LastCopysCheck` | They require the right answer. | Stricter. `judge_last_copy` now pulls the substitute's tail, as a server does, and the tests that expect a refusal still get one. |
| `UnreadValue.ThatNobodyEverGives*` | The disk fails its reads too. | Its premise needs that now. The old fault is in `ThatNoOtherCopyGivesIsReadFromTheLog`. |
| The cases of CSV, migrations and iterators in `tests/known_bugs` | Ordinary tests replace them. | As strict |
| `LoadMeter.FewMisses*`, two `ServerDeal` tests | A fixture, and a new name | As strict. The values are the same. |
| `Release06Frames.*`, `OldLeader.*`, `OldServers.*`, `Simulator.Translates*`, and single tests of a peer of 0.6 | Deleted | They were of deleted code. The bytes of a stored allowance are now in `AllowanceOnDisk`. The simulator still runs those modes with no translator, and `RefusedClose` still has an owner with no lifeline. |
| `tests/upgrade/in-steps` and `published` | 0.6 is refused, and the old standby is of 0.7. | As strict. CI runs neither, so it tests only the accepting end's refusal of an old peer. `published` passed once against 0.7.0, and `in-steps` was not run. |

`UnreadValue.KnownBugIsNotSearchedForThoughWritesWait` became `IsSearchedForAsSoonAsWritesWait` with its fix, after that reading.
