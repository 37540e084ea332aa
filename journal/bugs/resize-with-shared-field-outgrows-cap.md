# A `resize` with a shared field outgrows the cap

**Found by** an independent, model-run test of the client library.

**How it showed.** `resize(3'000'000, value)`, where the value has a `SharedField`, takes about 120 B for each element outside the budget, and the program is killed at a cap of 128 MiB. Growing in steps of 10,000 fits.

**Cause.** So that it can be undone, the call keeps one change open, which lists a claim and a mark for each copy.

**Fix.** None yet, and none was tried.

**Test.** `tests/known_bugs/resize-with-shared-field-outgrows-cap`, which is expected to fail.
