# A guarded write has no reserve

**Open.** Found by an independent, model-run review of [changed tests](../changed-tests.md).

**How it shows.** While an empty pool of 32 MiB servers is paused, an `update` grows a value to 3 MiB and a reader waits for it. The update throws `Unavailable`
after 450 ms, and the old value stays. 0.4.0 promised an overdraft of 4 MiB.

**Cause.** A [reserve](../paid-writes.md#guarded-writes) replaced the overdraft, which could stop a pool's saves. A server sells the full reserve only from an eighth of its spare room,
and a heap goes without for a minute after a recall.

**Why it stays open.** Full reserves for all would let idle heaps fill a small pool. Readers could be shown the old value while an `update` waits, but a waiting writer could not.
To accept the write unpaid, and keep it out of the stream until credit comes, would let a refusal stop every later flush.

**Test.** `LargeOverdraft.KnownBugIsNotGivenByASmallPoolThatHasRoom`.

**With no fault.** A nearly full pool can give the same error where `PoolFull` is due. The leader says "full" after 300 ms of unbroken refusals, and the write waits only 450 ms.
In a traced run of the program simulator, one copy's server granted the credit, the leader saw room for 60 ms and began its count again, and the write gave up just before the verdict.
It happened in 4 of 1,614 runs that fill the pool with no fault, and in 3 of the same runs at 499a7529. No test forces it.
