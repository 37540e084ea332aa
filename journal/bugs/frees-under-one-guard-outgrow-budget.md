# Frees under one guard outgrow the budget

**Found by** a model, which followed a lead from a reading of the code.

**How it showed.** A thread holds a write guard while it erases a million entries that own objects. With a full budget of 32 MiB,
the process grows by about 30 MiB. If it instead makes and frees objects under the guard, it gets `BudgetExceeded`.

**Cause.** No free may be saved before the write that removes the pointer, and the open guard may be that write. So the claims
wait in `OpenClaims::releases_`, which the budget does not count.

**Fix.** None, and none was tried. The list has no bound while the guard lasts, so it would have to be charged to the budget, and
an erasure would then have to throw when that is full.

**Test.** `tests/known_bugs/frees-under-one-guard-outgrow-budget`, which is expected to fail.
