# Many roots outgrew the budget, and killed the process

**Found by** an independent, model-run test of the clients.

**How it showed.** A program with a cap of 96 MiB and a budget of 32 makes 14,000 roots of one element, and keeps no handle. It is killed.

**Cause.** The local state of a container lies outside the budget, and lasts until its root is removed or its heap closes: 35 KB for a
`Cache`, 8 KB for a `Vector` or `Queue`, and 1 to 2 KB for a `List` or `OrderedMap`.

**Fix.** Only of the kill, which lost every unflushed write. Once the memory cgroup's limit has no room for more such state, opening
another container throws `BudgetExceeded`, and those that are open go on working (`StateRoom`). The state is still never given back early.

**Test.** `BudgetTest.KnownBugRootsWithNoHandleFillTheLimitThoughTheyKillNothing`. Without the fix, its process is killed.

**Cost.** None.

**Weighed, and not built.**

| Way | Why not |
|---|---|
| Free the state once no handle is left | A sequence's iterators, references and scans point to it and hold no handle, and 0.3.0 lets them outlast the handles. Nothing tells when the last has gone. The other three kinds could be freed after a barrier. |
| Charge it to the budget | A program with no cap and a small budget, which works now, would start to throw. |
| Free it, and have an iterator's lifeline bring it back | A lifeline is checked and not counted, so the state could go in the midst of another thread's access. Counting would slow each element's read. |
| Make a cache's 256 slots for pending puts only as they are needed | That is about 25 KB of the 35. It moves the bound, and does not remove it. |
