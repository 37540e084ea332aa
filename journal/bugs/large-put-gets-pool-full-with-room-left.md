# A large put got `PoolFull` with room left

**Found by** `BorrowedRoom.IsNotNeededByAPlainWriteThatEnlargesAJustGroupedObject`, which failed once under ThreadSanitizer in the last full run before 0.6.0.

**How it showed.** A put of 3 MB threw `PoolFull` in a pool with room for both of its copies. The leader counted 19.3 of 23.6 MB, where about 16.4 were in use. Nothing was lost.

**Cause.** The leader called the pool full after refusing for 300 ms, and took it that every server had reported by then. One whose heartbeat was late still counted the value that had just been overwritten.
In the simulator, holding one server's reports back gives the same error, for values of 65% of the room left and more. The first failure itself was not replayed.

**Fix.** The verdict waits for a count in which every live server's report is newer than the first refusal. A silent server holds it up for `server_timeout` at most.

**Test.** `LargePut.WaitsForAServerThatIsLateToReportAFree`.

**Wrong guess.** That one server had granted a part of the value, which the leader would count twice. Values of 45 to 85% of the room were all taken, since a server grants all that is needed or little.
