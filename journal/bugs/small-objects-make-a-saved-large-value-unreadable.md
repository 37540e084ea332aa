# Small objects make a saved large value unreadable

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** After 2 million small puts, a saved value of 24 MiB throws `BudgetExceeded` under a budget of 32 MiB.

**Cause,** from reading. The index has grown for the small objects. Engine::evictable_bytes (src/runtime/engine.cpp:279-284) counts it as fixed, so allocate (:314) refuses the read and evicts nothing, and the index never shrinks.

**Fix.** None yet. One to try: Count the smallest index, then evict and shrink it.

**Test.** `tests/known_bugs/small-objects-make-a-saved-large-value-unreadable`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
