# Large values of unknown size outgrow the budget

**Found by** an independent, model-run test of 0.7.0, before its release. The code is that of 0.6.0.

**How it showed.** `BudgetTest.HoldsWhileManyThreadsWriteLargeObjects` took 99 and 102 MiB on an overloaded machine, where it allows 96. On crowded cores, its highest peaks had four buffers of 4 MB in use.
With datagrams blocked, tasks that changed 160 MiB of values under a budget of 64 took 95 to 156 MiB.

**Cause.** A datagram gives a large value's size, and stream reads of known size take turns. But a read that no datagram has answered goes to the stream at once. Each of those answers was copied aside until it had room, outside the budget.
A path that loses datagrams does that to every read, and servers that are all late do it to some. That the two failures came this way is inferred: they were not repeated.

**Fix.** Such an answer takes a turn among the reads of known size. If it is not its turn, it is dropped and read again.

**Test.** `BudgetTest.HoldsWhileLargeObjectsArriveUnannounced`.

| Peak in MiB | Before | After |
|---|---|---|
| No datagrams, values of 500 KB | 125 to 156 | 78 to 80 |
| No datagrams, values of 4 MB | 95 to 133 | 85 to 90 |
| The old test, three at once on two cores | Up to 92, in 53 runs | Up to 87, in 121 runs |

**Cost.** Without datagrams, a value of over 40 KiB may cross the network twice while room is short. The new test's job took about a quarter longer.

**Tried and failed.** Charging the budget for the answer that waits changed no peak, and was left out. Most of the runs after the fix had it.
The first suspects were the larger batches, the new pace of flushes and the stall room. This test has no flush and no disk, and its batches kept their size.
