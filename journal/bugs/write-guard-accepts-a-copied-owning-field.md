# Write guard accepts a copied owning field

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A copy that is assigned through a guard becomes null, or leaks its object: 100 of 100 each.

**Cause,** from reading. A guard looks at its fields only as it ends, when it cannot throw (src/containers/value_change.cpp:245, 412).

**Fix.** None yet. One to try: No write guards for such types, or an error at the next flush.

**Test.** `tests/known_bugs/write-guard-accepts-a-copied-owning-field`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
