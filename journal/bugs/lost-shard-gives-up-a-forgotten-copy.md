# A lost shard gave up a forgotten server's copy by itself

**Found by** a model's reading of the code, after [a related fix](lost-shard-keeps-tombstones-and-fills-the-pool.md).

**How it showed.** Only in tests of the coordinator. Both servers of a shard were silent and forgotten, and the program went
on erasing. When one of them returned with all of its data, the shard stayed lost.

**Cause.** Once a member had no room for more tombstones, the leader dropped the old copies of servers that were dead or forgotten.

**Fix.** Only proof of a server's end lets the leader do that. Otherwise the erasures wait, and the log names the server.
An operator who forgets it again during that wait gives its copy up.

**Test.** `Failure.ALostShardWithNoRoomForTombstonesKeepsAForgottenServersCopy` and
`ForgettingServersAgainWhileErasuresWaitForThemGivesUpTheirCopies`.

**Cost.** That heap's saves stop until the server returns, is restarted or is forgotten again. Other heaps go on.

**Tried and failed.** Nothing.
