# A refused `emplace` leaked what its value owned

**Found by** an independent, model-run test of the library.

**How it showed.** `emplace` and `insert({key, value})` on a key that was present leaked 99 of 100 objects.

**Cause.** Neither reached the `insert` that frees a refused rvalue. Nor did `insert_or_assign`.

**Fix.** All three free it.

**Test.** `RightfulFreesTest.ARefusedRvalueIsFreedUnlessTryEmplaceLeavesItAlone`, in `tests/containers/rightful_frees_test.cpp`.

**Cost.** None.

**Tried and failed.** Nothing.
