# A refused `try_emplace` emptied the moved value

**Found by** an independent, model-run test of the new proxies.

**How it showed.** `try_emplace(k, std::move(x))` threw `PoolFull`, and the retry stored an empty value.

**Cause.** It moved the value into a temporary before it stored.

**Fix.** A whole value goes straight to `insert`, which moves from it last.

**Test.** `PassingValuesTest.AnAssignmentThatThrowsLeavesTheMovedValue`.

**Cost.** None.

**Tried and failed.** Nothing.
