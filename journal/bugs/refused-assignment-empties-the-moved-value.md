# A refused assignment emptied the moved value

**Found by** an independent, model-run test of the new proxies.

**How it showed.** `m[k] = std::move(x)` threw `PoolFull`, and the retry stored an empty value. The new proxies caused it: 0.5.0 held.

**Cause.** The value was moved before it was stored.

**Fix.** It is moved from only afterwards.

**Test.** `PassingValuesTest.AnAssignmentThatThrowsLeavesTheMovedValue`.

**Cost.** None.

**Tried and failed.** Nothing.
