# A busy shared object used up another's tickets

**Found by** a run of the tests, in which `UnstoredFieldsTest.ManyThatAreHeldAtOnceAreEachStoredOrFreedOnce` failed.

**How it showed.** One of 20 shared objects kept about 1,280 owners too many, and was never freed. It failed 3 runs of 60 on 0.5.0.

**Cause.** Objects share 3,904 counters of fresh serial numbers. Two of the 20 met on one in about 5% of runs, and their 3,000 shares each passed its 4,096 together.

**Fix.** An object that draws 16 numbers in a row gets a counter of its own, up to 32 objects in each of 61 shards. One object's own limit stays, and is a known issue.

**Test.** `FreshSerialsTest.TwoBusyObjectsOfOneCounterEachGetNearlyAllAndNoneTwice`.

**Cost.** Up to 1.5 KiB more for each shard of each heap, and a search of up to 32 entries for each ticket.

**Tried and failed.** The first guess was a race in the new counts for each opening. Two failures with nearly the same excess pointed to arithmetic.
