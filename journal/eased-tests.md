# Tests that were eased before 0.3.0

These tests were changed after they had failed. Each was read again beside the commit that changed it,
by a model that had not made the change.

| Test | What had changed | Now |
| --- | --- | --- |
| `Bench.DirtyStorm` | 4,096 tasks became 1,024 (e627ff0). | Restored. |
| `CacheRecountTest.StoresDoNotWaitForItAndStayWithinTheCapacity` | One limit of a tenth of the bytes became a quarter for the open and a twentieth for the stores (98735e8). | Restored, as `LateCacheRecountTest`, with both the tenth and the twentieth. The open's bytes varied because the kill raced the owner's report of what was saved, so the owner now waits for that. A new test holds the immediate kill to the quarter. |
| `CacheRecountTest.EndsExactBesideOtherThreadsAndAcrossReopening` | It gained a `flush()` (9b55885). | As strict. A count no longer flushes, and the count is still exact. |
| `SequenceCrashTest.OpeningFreesUnflushedChunksWithoutListingTheRest` | The takeover's bytes were left out (e52a6f0). | Restored in the same way, with both limits. |
| `WriteBackTest.AFreeStartsABarrierOnlyOnceOtherWriteBacksDwarfIt` | It passes once the barrier's timer is due (cb27736). | As strict for the first 15 s. After those a barrier is right. |
| `ReaderTest.ASlowPathIsNoRefugeFromAPassingStall` | It judges after 35 steps in place of 100 (67dcf6f). | Stricter since 66ac9da. The old point fell where a trial of the slow path is right. |
| `ReaderTest.TheBackgroundThreadHelpsOnly...` | It has one copy (52e73d2). | As strict about helping. Steering has its own tests. |
| `IndexFitterTest.InsertsGrowTheTableInMemoryThatWasTakenAhead` | It settles twice (e2f4c99). | As strict: the assertion is the same, and its premise now holds. |
| `Overload.*` | Eased while it was written. | No stricter version was ever committed, so there is nothing to compare. |
| `PausedPool.*` for caches | They secure credit first (3d8806a). | As strict about the put. A put with no credit waits, which is documented. |
| `tests/chaos/upgrade` | The first new leader may say that it is checking etcd (b4fedb7). | Restored for 0.3.0 and later. Earlier releases record no witnesses, so the wait is right. |
| Chaos: `exit` | The owner stops working before it is cut off (8f686db). | Narrower, and left so: the cut-off scenarios cover calls that are cut off, but no scenario follows those with an exit. |
| Chaos: the dates of `update_many`'s writes | Each begins before its key is locked (eefa200). | Right: a record must contain the instant at which the write took effect. It is still narrower than the whole call. |
| Simulator: the pool's limit | A 64th of a server became a 32nd (5bec358). | Restored by b24f8dc. |
| `HalfWritten.AnOustedCopyCannotBringItBackAfterTheFirstRead` | A wait of 1 s became 300 ms (5bec358). | It follows a change of design: an attach no longer waits for the repair, which `AttachDoesNotWaitForALongRepair` checks. |
| ThreadSanitizer's two suppressions | One was added (70e9851). | Both name libstdc++'s own count of an exception's owners, which is not instrumented. |
| `ServerBound.*` under sanitizers | The margin is 2,800 MiB (3422cfe). | The plain build keeps 100 MiB. |
| `WrongSecret.InAProgramIsDeniedThoughACoordinatorIsDown` | Its timeout rose from 2 s to 5 s (after 0.3.0). | Restored. It passed 25 of 25 on two busy cores. |

## The chaos checker's excuses

It excused every `DataLost` in a heap that had lost a shard. The fault log now lists the lost shards, and the
history the shard of a hash map's key that threw. Three runs with `--lose-two` had 51,585 such errors and no
violation. With one shard struck from a log, the check reported 77. A cache's keys are judged in the same way.
Calls that use several objects are still excused. A flush that outlasts the timeout is now a violation, where the limit had been a minute.
