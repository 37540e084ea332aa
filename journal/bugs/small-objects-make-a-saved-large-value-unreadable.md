# Small objects make a saved large value unreadable

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** After 2 million small puts, a saved value of 24 MiB throws `BudgetExceeded` under a budget of 32 MiB.

**Cause.** The index has grown for the small objects. Engine::evictable_bytes counts it as fixed, so allocate refuses the read and evicts nothing, and the index never shrinks.

**Fix.** A read is refused only if it would not fit beside the smallest index. Otherwise it evicts, and waits for the index to shrink. The largest value that can be written still depends on the index as it stands.

**Test.** `BudgetSharesTest.TheIndexShrinksForASavedLargeValue`.

**Cost.** Such a read evicts nearly everything, and waits for the next look at the index, which comes once a second.

**Tried and failed.** Nothing.
