# A group saved on two servers could be torn once its shards had spread

**Found by** an independent, model-run reading of the check for groups in doubt.

**How it showed.** Only in a test of the journal. An owner crashes while it saves a group, with the whole heap on two servers. Servers join, shards
move, and two servers are lost with a piece of the journal. The next open found no sign of the group, and threw nothing.

**Cause.** On one pair of servers a journal has no twins and had no shares, since no shard is lost alone. That holds only until shards move.

**Fix.** Such a heap writes each shard's share and no pieces. Shares are a whole journal by themselves: an open applies them if every listed shard has its own or is lost, and
no copy is sent before all are saved. Release 0.6 reads them as they are.

**Test.** `GroupJournalTest.AGroupFromOnePairOfServersIsFinishedInTheSoundShards`.

**Cost.** None in room, and three round trips for a batch where 0.6 took four. If a shard that the group writes is lost after the crash, the heap is now always in doubt until it returns or is given up.
Before, the pieces sometimes all survived.

**Tried and failed.**

- Release 0.6 wrote the pieces and empty shares. That made the open refuse, but after `heap accept-loss` the sound shards could still hold a part of the group. A journal that 0.6 left is still like that.
- Pieces and whole shares together doubled the room that a journal borrows in a full pool of two. Seven tests of loans failed with `PoolFull`.
