# Whole shards do not fit in the repair headroom

**Found by** a model-run test of full pools, and then shown in the simulator.

**How it shows.** One heap fills a pool, and a server dies. Some shards fit nowhere, so they stay on one copy and save nothing until a server joins or
other space is freed. It took 2, 4 or 8 shards on 4 servers, 8 or 16 on 6, and the default 64 on 16. With 64 shards, pools of 3 to 12 were repaired.

**Cause.** The headroom is the largest server and an eighth. Shards move whole, so each survivor can waste nearly a shard, and that adds up to
more than the eighth when a server holds only a few. In every such run no packing existed, so the planner is not at fault.

**Fix.** None has been tried. The pool would have to refuse a heap whose shards grow too large to be packed on the survivors. Allowances are for
servers and tenants, so lowering one would refuse other heaps too, with up to half of the pool unused. It needs an allowance for each heap.

**Test.** `Credit.KnownBugAFullPoolOfLargeShardsHasNoRoomToRepair`, which is expected to fail.
