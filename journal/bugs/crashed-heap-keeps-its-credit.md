# A crashed heap keeps its credit

**Found by** an independent, model-run test of [paid writes](../paid-writes.md). In 0.4.0 that credit lapsed with the connection.

**How it showed.** In the simulator, an owner crashes with 4 MB of unsaved writes in a pool of 12 MB. A minute later another heap gets `PoolFull` with 26% of the pool used.

**Cause.** A server cannot tell a crash from a broken link, and an owner that is cut off goes on spending.

**Fix.** The leader can. An ended process's kernel closes its link in good order, where a firewall resets it, and a living owner now says farewell before it hangs up.
The leader lists such an owner in its allowances. A server cancels the credit once the owner has no connection there either, unless a journal needs it. Nobody is fenced.

**Test.** `Credit.AnIdleHeapHoldsLittleAndACrashedOneNone` is back as it was in 0.4.0. `CreditOfABusyCrash.GoesToOthers` was the expected failure. `Credit.OutlastsLinksThatALivingOwnerHangsUp` checks the farewell.

**Cost.** The verdict is wrong if a proxy that carries all of an owner's links ends, or a cut-off program of 0.5.0 hangs them all up. The owner claims its credit again when it is back, as in 0.4.0,
so nothing is lost, but a full pool can pass its limit by that much.

**What that left.** A machine's death, or a crash while no coordinator led, looked just like a cut-off. So did a crash with unread bytes on that link, which the kernel resets.
[Lifelines](../silent-owners.md) now show every crash, and `farheap heap release` gives back a dead machine's credit: `CreditOfABusyCrash.ComesBackThoughNoLeaderSawTheProgramEnd`, `CreditOfABusyCrash.OfAMachineComesBack*`.

**Weighed, and not built.** A lapse after some time would sell a cut-off owner's room twice. Fencing a long-silent owner would lose its writes to make room for another's.
