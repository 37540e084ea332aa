# A huge value is evicted before it is read

**Found by** an independent, model-run test of the real programs.

**How it showed.** With a budget of 32 MiB and a timeout of 5 s, a task gets a value of 21 MiB, and its thread polls every 10 ms.
One `get` made 84 to 120 fetches, and threw `Unavailable` in a healthy pool. On a plain thread such a read took up to 3 s, against
0.03 s for 19 MiB. 0.3.0 does the same.

**Cause.** From the code: nothing holds a fetched entry for its waiter in `Space::pin_fetched`. After a large allocation,
`Evictor::slack_bytes` asks for up to a quarter of the budget more, and the new entry is the only victim.

**Fix.** A caller that misses counts its key in `AwaitedKeys` until it has its pin. Eviction treats an unused entry with such a key as pinned.
There is no time limit, so a task that is not being run keeps its object as it would keep a guard. A limit would only bring the bug back for a slower reader.

**Tests.** `LargeObjectTest.OneThatFillsMostOfTheBudgetStaysUntilItsReaderRuns` and `EvictorTest.AFetchedObjectStaysWhileItsCallerWaits`.
