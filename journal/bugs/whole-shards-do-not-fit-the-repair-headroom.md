# Whole shards do not fit in the repair headroom

**Found by** a model-run test of full pools, and then shown in the simulator.

**How it showed.** One heap fills a pool, and a server dies. Some shards fit nowhere, so they stay on one copy and save nothing until a server joins or
other space is freed. It took 2, 4 or 8 shards on 4 servers, 8 or 16 on 6, and the default 64 on 16. With 64 shards, pools of 3 to 12 were repaired.

**Cause.** The headroom is the largest server and an eighth. Shards move whole, so each survivor can waste nearly a shard, and that adds up to
more than the eighth when a server holds only a few. In every such run no packing existed, so the planner is not at fault.

**Fix.** A heap with large shards has an allowance of its own, which is divided as a quota is. `src/coordinator/placement/packing.cpp` sets it by packing those shards onto the survivors.
A lower limit for the whole pool would refuse other heaps too, with up to half of the pool unused. Servers of 0.4 ignore the new allowance.

In the simulator, 29 shapes of 4 to 16 servers of 4 MiB, 1 to 64 shards and 1 to 20 heaps were each filled with 16 sets of keys, and a server was killed.
The test failed in 304 of those 464 runs without the rule, and in none with it.

**Cost.** Such a heap gets `PoolFull` sooner. A heap that is already past its limit stays so until it shrinks. The packing allows for the loss of a server, and not of a failure domain.

| Shards on servers | 2 on 4 | 8 on 4 | 8 on 6 | 64 on 5 | 64 on 8 | 64 on 12 | 64 on 16 |
|---|---|---|---|---|---|---|---|
| Share of the pool's limit that one heap fills, which was over 99% | 68% | 86% | 77% | 98% | 95% | 92% | 89% |

**Tried and failed.**

- The packing alone. It takes each shard to be as large as the heap's largest few, and so stopped 64 shards on 5 servers at 82%. A heap may now also grow while a mean shard's gap is left on every survivor.
- Letting each heap grow until its own servers on paper were full. Eight heaps of one shard on six servers ended with unequal sizes, and the repair, which swaps no shards, did not find their packing.

**Test.** `LargeShardsInAFullPool.AreRepaired`, `LargeShards.ThatCanGrowNoMoreStopNoOtherHeap` and `Credit.AFullPoolOfLargeShardsHasRoomToRepair`.
