# Remove root fails on pending join

**Found by** an independent, model-run test of the dataframes.

**How it showed.** While any thread holds a join that has not run, remove_root of one of its sides runs the join and
throws the join's error. If the join is too large for the pool, each attempt fills the pool again and throws PoolFull,
so the frame cannot be freed. An overflow in a side gives InvalidArgument likewise.

**Cause**, with lines as in 0.3.0: AppendState::before_removal lets the error out (src/frame/query/appender.cpp:18,
called from src/runtime/heap/catalog.cpp:280).

**Fix.** A join that fails on this last chance lets go of its sides, and keeps the error for its readers. `Unavailable`
and `UsageError` still stop the removal, since a repeat can save the join.

**Test.** `DeferredJoinTest.AJoinThatFailsLetsItsSideBeRemovedAndKeepsTheError`.

**Cost.** The removal still tries the join once, and may fill the pool for that long.

**Tried and failed.** Nothing.
