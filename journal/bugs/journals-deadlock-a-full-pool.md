# Journals of groups deadlock a full pool

**Found by** an independent, model-run test of the core.

**How it showed.** In a full pool of two servers, eight programs overwrote values in groups of 2 MB. None saved anything again, and seven
of the heaps could not be opened. 0.3.0 does the same.

**Cause.** A journal spends no credit, and nothing limits the journals of all heaps to the headroom, which in a pool of two is a 16th of
each server. Each heap stores a part of its journal, the servers refuse the rest, and no part is given up.

**Fix.** None yet. A heap on one pair of servers writes neither twins nor shares, so it needs no more room than in 0.3.0.

**Test.** `tests/known_bugs/journals-deadlock-a-full-pool` is expected to fail.

**Not tried.** Prepaying large journals would turn the stall into `PoolFull`, but would also refuse groups that work in a full pool today. To
take back a part of a journal, the owner would have to withdraw a refused run from a shard's stream, which the protocol cannot do.
