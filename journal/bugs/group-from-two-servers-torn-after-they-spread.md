# A group saved on two servers could be torn once its shards had spread

**Found by** an independent, model-run reading of the check for groups in doubt.

**How it showed.** Only in a test of the journal. An owner crashes while it saves a group, with the whole heap on two servers. Servers join, shards
move, and two servers are lost with a piece of the journal. The next open found no sign of the group, and threw nothing.

**Cause.** On one pair of servers a journal has no twins and had no shares, since no shard is lost alone. That holds only until shards move.

**Fix.** Each shard gets an empty share that lists no shard. If one is found and the journal is not whole, every lost shard is in doubt, and the heap does not open.
After `heap accept-loss` the sound shards may hold only a part of that group. Release 0.4 reads such a share as one with nothing to finish.

**Test.** `GroupJournalTest.AGroupFromOnePairOfServersIsInDoubtIfAPieceIsLostAlone`.

**Cost.** On two servers, a fourth round trip for each batch of groups, and 24 bytes in each shard.

**Tried and failed.** Nothing. Whole shares would also keep the sound shards whole after `accept-loss`, but would double the room that a journal needs in a full pool of two.
