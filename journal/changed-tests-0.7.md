# Tests that the rules of 0.7 changed

Each rule changed what the pool promises, so some fault tests had to change. A model that wrote neither the rule nor the change read each, mostly without running it.
Those that are not listed were judged as strict or stricter.

## Weaker, and restored

| Test | What was wrong | Now |
|---|---|---|
| `StopInAFullPool`, four shapes | It had been made to wait for a new server, which hid [a fast writer's passing the packing limit](bugs/fast-writer-passes-the-packing-limit.md). | The bug is fixed, and the test is that of 0.6.0 again. |
| `Disks.AServerWhoseDiskIsFull*` | Its new set-up hid a failure that the old one met in 22 of 40 seeds. | It has one fault at a time, and [the failure](bugs/two-failed-disks-stop-reads.md) is an expected one in a test of its own. |
| A seed that ends with a sealed heap | It skipped the audit. | It audits a clone. No ordinary seed of 2,700 reaches that. With old disks forced, 70 of 200 did, and two clones threw `DataLost`. [One cause](bugs/two-old-disks-condemn-each-other.md) has been fixed. |
| The simulator's watch on copies | After a fixed seed failed, it excused every lost shard from an `accept-loss` on. | It excuses only the copies that the command was asked to give up. That is still an excuse that 0.6.0 did not have. |
| `farheap-sim --translates` | It had lost its check of an idle owner under a leader of 0.6. | `IdleOwnerInAnUpgrade.*` has it. |

## Weaker, because the promise changed

| Test | Change |
|---|---|
| Those that empty or restore etcd, or lose half of the witnesses with the leader | They run `pool recover`. |
| `MissedRemoval.*`, `OldRemoval.*` | The room is freed only by `heap remove`. |
| `MakeWayForAForgottenMember/0`, `Stop.TwoThatShare*`, `CorruptTail.HoldsUpNoStop*` | They need a spare server. The simulated operator adds one in a pool of two or a full one. |
| `OneReview.AWrittenOff*` | It needs a second `forget`. |
| Those that replace a silent owner | They state a silence. The program simulator no longer checks that a crashed owner's heap opens unaided, which `SilentOwner.IsSeen*` does. |
| `LostSettings.AGroupThatFollowsARepair*` | It leaves three servers, not two. On two, a journal is now shares alone, which no owner of 0.3 can follow. |
| `tests/upgrade/in-steps` | Under a leader of 0.4 or earlier an export may time out, where it had to advise an upgrade. |

## Changed with the last fixes

Another model, which wrote none of these changes, read each.

| Test | Change | Verdict |
|---|---|---|
| The simulator's check that a server with no disk stops with no copy | After etcd is restored, it judges by a later record that a running server holds. | The old check [was wrong](stops-that-seeds-found.md#the-checker-judged-by-an-old-record). The new one takes no fork, also fails a server that only the later record names, and is the same without a restore. |
| Four `KnownBug*` tests of lists, failed updates and two heaps | They expect the right answer. | Stricter. |
| `PlainPointersTest`'s check for a dangling pointer | A null pointer no longer counts. | As strict: only the new tests store one. |
| The script `repair-puts-both-copies-in-one-rack-and-says-healthy` | It fills the pool until `PoolFull`, since 34 MiB no longer fit. | As strict. It is the fullest pool that can be had, and the run reaches the last check. |
| The script `logout-revives-first-start-mark` | It empties all of shared memory, and ends with `pool recover` and a read. | Stricter. |

## Changed with slow disks

A model that wrote none of [that work](slow-disks.md) read and ran each.

| Change | Verdict |
|---|---|
| With `--slow-disks`, the checker allowed a seal if an old disk shared a shard with a lost one. | Weaker, and deleted. It was added for a seed that failed, it went by the mode and not by the cause, and no count showed its use. Later changes have shifted the draws, so seed 68 no longer meets the case. Without the excuse, 1,500 seeds pass. |
| A member whose check is stuck leaves as one that is down, which made `OldTail.IsNotSavedAgainBesideADamagedDisk` pass again. | A real fix, and the test is unchanged. Writes wait for such a member. The rule only widens the choice of its replacement: it is still ousted only if the others hold every saved write. |
| The needless seal had no test. | It stays, and `OldDiskBesideALostOne.*` forces it. Two runs differ in one save, which only the two spoiled disks and a crashed owner knew of. The run with the save must seal the heap, so the other does too. |

## Changed with the work on speed, and after the second run of seeds

A model that wrote none of these changes read each.

| Change | Verdict |
|---|---|
| The benchmark's fault tests run in pipelines. | Stricter. Each fault also runs in tasks, at its old size and rate. |
| The tests of trays became `own_fetch_test.cpp`. | As strict. The two of stale values now stop the fetch at three points. The one of a closed heap starts from a read in flight, since no value is left waiting between polls any more. |
| `AnObjectIsKeptOnlyOnceItHasComeBack` looks in the index, and not at `is_local`. | Its first check is stricter. Its second now accepts an entry in the reserve, which is kept too. The count of misses is unchanged. |
| The test of a lane's partners is deleted. | Partners are gone. The test of a thread that stops in another's lane remains. That of gathering moved to `DirectReaderTest`, where it checks a lower bound for long turns, in place of two exact times. |
| `ForEachReadyVisitsAKeyThatOthersWantInOneGo` expects that key last. | As strict. The order is still exact, the header promises none, and it now also checks `update_many`'s. |
| `IndexFitterTest.AStepTakesLittleMemory*` freed the budget before the table grew. | Weaker, and mended. The budget stays crowded, and gets back only what each step took. |
| `IndexFitterTest.NeighbouringHashes*` fills the table by its number of partitions. | As strict. Each partition gets as many keys as before. |
| The simulated operator adopts an orphan before the disks are blamed. | A narrow excuse: only after a restore that left etcd no record of the heap. The copies must still pass. |
| The last snapshot may fail if a write in flight is corrupt. | Weaker than before, by a documented limit. It needs that message, no open owner, and a key that is corrupt on every member. It does not check that this is the key that failed. |

## Tests that failed now and then

| Test | Outcome |
|---|---|
| `BorrowedRoom.IsNotNeededByAPlainWrite*` | [A cause with the same symptom](bugs/large-put-gets-pool-full-with-room-left.md) is forced and fixed. |
| `StoppedReader.*` | It passed 160 of 160 runs on two busy cores, so the cause is still a guess: another thread or a stream brought every answer. Its first thread now reads on until it stops. |
| `StoppedHalfOfTheTime.IsReplacedWithinFourSeconds*` | With other seeds it failed 13 times in 40, and after a fix 10 times in 300. Its own seed passes. |

## A journal that was whole by chance

`GroupInDoubt.KeepsTheHeapClosedUntilItsServersReturn` failed once in 132 runs, when an open did not throw `DataLost`. The two servers that were left held every even shard, and so presumably each piece of the journal or its twin. Every key was right afterwards.
The tests of that fixture now forget seven servers of eight, in place of six.
A second reader agreed, and computed about 1 in 2,500 for that layout. So the cause is an inference.

## A flush that raced the pool's return

`ServerLoss.WithEtcdDownAndEverythingDirtyEveryContainerCanStillBeRead` once ended with an unsaved heap under ThreadSanitizer. By reading, the flush was fetching a cache's entries one by one, and only saves counted as progress. Answered misses now count too, and a new test forces that.
The old test also let its heap end just after it had launched etcd and a server, so it needed the pool to be back within its timeout of 2 s, which nothing promises. It now waits for the pool first. Its assertions and timeout are the same, and a second reader agreed.
