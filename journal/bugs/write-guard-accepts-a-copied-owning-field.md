# Write guard accepts a copied owning field

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A copy that is assigned through a guard becomes null, or leaks its object: 100 of 100 each.

**Cause.** A guard looks at its fields only as it ends, when it cannot throw (src/containers/ownership/value_change.cpp:245, 412).

**Fix.** A field's `=` sees that it lies under a write guard, and throws `UsageError` for a copy. So does the guard's `assign`. What only the guard's end can see, such as one field in two places, makes the next flush throw `UnseenFailure`.

**Test.** `MovedFieldsTest.AWriteGuardRefusesACopy` and `MovedFieldsTest.AFlushTellsOfAFieldThatAWriteGuardDoubled`.

**Cost.** A `SharedField` that was copied so needs `share()`.

**Tried and failed.** Nothing.
