# A guarded write has no reserve

**Open.** Found by an independent, model-run review of [changed tests](../changed-tests.md).

**How it shows.** While an empty pool of 32 MiB servers is paused, an `update` grows a value to 3 MiB and a reader waits for it. The update throws `Unavailable`
after 450 ms, and the old value stays. 0.4.0 promised an overdraft of 4 MiB.

**Cause.** A [reserve](../paid-writes.md#guarded-writes) replaced the overdraft, which could stop a pool's saves. A server sells the full reserve only from an eighth of its spare room,
and a heap goes without for a minute after a recall.

**Why it stays open.** Full reserves for all would let idle heaps fill a small pool. Readers could be shown the old value while an `update` waits, but a waiting writer could not.
To accept the write unpaid, and keep it out of the stream until credit comes, would let a refusal stop every later flush.

**Test.** `LargeOverdraft.KnownBugIsNotGivenByASmallPoolThatHasRoom`.

**With no fault: fixed.** A nearly full pool gave the same error in 4 of 1,614 runs of the program simulator that fill the pool. In one, the write gave up just before the leader's verdict of "full".
In another the pool had room, but an allowance takes over 500 ms to move between servers. The 450 ms now count from the leader's last answer, up to 4 s in all, and whoever waits for that object waits as long.
`Credit.AHurriedWriteWaitsForAnAllowanceThatIsOnItsWay` forces it.

**Readers wait 450 ms again.** The 4 s broke a bound of 0.5.0, so they now apply only while no reader waits (`LargeOverdraft.IsNotAwaitedLongWhileAReaderWaits`). Beside a reader, the error with no fault can come again.
Showing readers the old value was weighed again, as was an update that lets go and compares afterwards. Both show half of a change to a program that keeps its own data in step under the guard,
which `WaitingWrite.UnderTheProgramsOwnGuardEndsBeforeAReaderGetsIn` forbids. With no credit, either the reader waits or the write fails.
