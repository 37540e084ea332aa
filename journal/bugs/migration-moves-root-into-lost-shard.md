# A migration moved a sound root into a lost shard

**Found by** an independent, model-run test of the client library.

**How it showed.** With a shard lost, `migrate_root` of a sound vector returned true, and every element then threw
`DataLost`.

**Cause.** The flush before the rename reported no lost write, and the old root was then freed. It could show only once
vectors opened after a loss.

**Fix.** The rename happens only if no write has gone to a lost shard, and no shard has become lost, since the migration
began. Otherwise it throws `DataLost`, and the root stays as it was.

**Test.** `LostMoves.AMigrationKeepsTheOldRoot`.

**Cost.** Another thread's write to a lost shard also makes a migration throw.

**Tried and failed.** That check alone left one run in four failing. A new sequence could lie wholly in sound shards,
and yet have the keys of its undo record in lost ones, so that no later owner could open it. Such a sequence is now
refused at once.
