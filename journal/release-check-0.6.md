# The release check of 0.6

Models that wrote none of the code checked commit e0157b85. It showed no loss of saved data, but one wrong answer and several broken promises.

| Part | Result |
|---|---|
| [Records of calls under faults](release-check-0.6-records.md#records) | 53 of 56 runs held. Two met a known issue, and one an allowed loss that the driver did not excuse. |
| `farheap-chaos` | All 16 runs held. |
| [Fresh seeds](release-check-0.6-records.md#simulators) | 5 of 42,370 failed. The aim was several hundred thousand, with no failure. |
| [Every bug's script](release-check-0.6-scripts.md) | Of 381, 342 held, 24 no longer compile by design, 13 showed and 2 were not run. |
| The main job and the failover, against 0.5.0 | [Their figures](cost-of-the-fixes-0.6.md) |
| The upgrade from 0.5.0, and `make test` | They are stages of `.ci/run`. The upgrade passed. Its last whole run had [four failures](#the-last-whole-run). |
| `make demo` in a fresh clone, on 2 cores | It passed, after the changes below. |

## Changes after the check

The whole check was not repeated. Each change's author, or the maintainer who merged it, ran what stands beside it. No independent test has met these changes, but for the third.

| Change | Run again |
|---|---|
| [The leader outlasts ten minutes without etcd](bugs/leader-aborts-after-ten-minutes-without-etcd.md) | Its script held, and so did the other that takes ten minutes, `dead-server-alert-clears-by-itself`. |
| [A machine that has just died is not called paused](bugs/just-dead-machine-passes-for-a-paused-owner.md) | Its script held twice, and that of an owner that pauses late once. |
| [A slow answer counts again](bugs/slow-answer-within-a-short-timeout-is-thrown-away.md) | Its script held for the author. In six independent runs at a load of 60, 0 to 4 misses of 20 threw, where it allows 2. On 0.5.0, 0 to 2 did. |
| [A server is reached only if the process that is heard answers](bugs/cut-off-server-gives-old-values-for-its-clone.md) | Its script and the two others about copied disks held. |
| [A forgotten copy is kept until there is one to pull](bugs/forgotten-copy-is-emptied-with-nothing-to-pull.md), and [a replaced disk holds up no repair](bugs/replaced-disk-holds-up-a-repair-for-ever.md) | 1,000 fresh seeds passed. So does the check's seed 710024052, whose symptom fits the second. |
| [A fork's child queues nothing](bugs/child-hangs-as-an-inherited-write-guard-ends.md) | The tests of forks |

## The last whole run

Four tests failed once each, of about 11,000 runs under three builds. All four had passed in the run before.

| Test | Outcome |
|---|---|
| `ForkTest.WaitsForAnEndingThread…` | [Fixed](bugs/pause-points-outlive-their-list.md) |
| `LostCache.AWaitingPutIsStored…` | [Its likely cause is fixed](bugs/fault-test-opens-before-a-server-is-reached.md) |
| `BorrowedRoom.IsNotNeededByAPlainWrite…` | [An open bug](bugs/large-put-gets-pool-full-with-room-left.md) |
| `StoppedReader.OthersGetItsObjectsAndTheirOwn`, at `fetch.answered` with 32 tasks | Not traced. Its first thread never stopped at the pause point, perhaps because another thread took its answers. |

## Left open

The README lists the [discards that take the misses' room](bugs/discards-use-up-the-room-kept-for-misses.md), the [cut-off program's `PoolFull`](bugs/cut-off-program-gets-pool-full.md),
and the clone's `DataLost`, whose seeds 710097302 and 710126343 still fail. These were not traced or tried:

- With disks and busy groups on an overloaded machine, flushes took up to 19 s, and three handovers were refused.
- By reading, a server that hangs up for lack of the secret never hears a later `retire`.
- By reading, a twin that starts from an image of an empty disk goes unnoticed under a later leader, since first starts put no run ID in the rolls.
- `farheap-sim --seed 77117 --disks` needed an operator on one build between two commits, and passed on later ones.
- In about 310 tries of an owner that pauses late in a contest, one open took the heap.
- Three slow calls timed out in builds of the program simulator that were patched to provoke it.
