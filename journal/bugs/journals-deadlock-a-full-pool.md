# Journals of groups deadlock a full pool

**Found by** an independent, model-run test of the core.

**How it showed.** In a full pool of two servers, eight programs overwrote values in groups of 2 MB. None saved anything again, and seven
of the heaps could not be opened. 0.3.0 does the same.

**Cause.** A journal spends no credit, and nothing limits the journals of all heaps to the headroom, which in a pool of two is a 16th of
each server. Each heap stores a part of its journal, the servers refuse the rest, and no part is given up.

**Fix.** A group commits only once its heap has bought or borrowed the room for its journal, and else throws `PoolFull`. [No write without credit](../paid-writes.md) has the options.

**Test.** `BorrowedRoom.ServesTheJournalsOfSeveralHeapsInTurn` and `FullPool.RefusesAGroupWhoseJournalTheSmallestServersCannotHold`.
