# A crashed heap keeps its credit

**Open.** Found by an independent, model-run test of [paid writes](../paid-writes.md). In 0.4.0 that credit lapsed with the connection.

**How it shows.** In the simulator, an owner crashes with 4 MB of unsaved writes in a pool of 12 MB. A minute later another heap gets `PoolFull` with 26% of the pool used.
A repair still finds room. Opening or removing the crashed heap returns the credit.

**Cause.** A server cannot tell a crash from a broken link, and an owner that is cut off goes on spending.

**Why it stays open.** A lapse after some time would sell a cut-off owner's room twice again, unless the owner stopped spending by then, and its dirty objects are paid for already.

**Test.** `CreditOfABusyCrash.KnownBugGivesOthersAnEarlyPoolFull`.

**Weighed, and not built.** Proof that the owner's process has ended would not cover the death of its machine. Making an owner that returns after a lapse buy its credit again
would stop its saves in a full pool, which is worse than this.
