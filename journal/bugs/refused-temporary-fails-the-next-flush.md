# A refused temporary failed the next flush

**Found by** an independent, model-run test of the client library. No release had it.

**How it showed.** In a full pool, `heap.temporary<List<Job>>()` threw `PoolFull`, and the next `flush()` reported an object that it could not free.

**Cause.** The dropping of its values was arranged before its constructor ran. That constructed it again, and met `PoolFull` too.

**Fix.** For a temporary, or a migration's successor, it is arranged once the constructor has returned.

**Test.** `ContainersInFullPoolTest.ATemporaryThatIsRefusedLeavesNothingToFree`.

**Cost.** None.

**Tried and failed.** Nothing.
