# `swap` in a full pool lost an element

**Found by** an independent, model-run test of the containers.

**How it showed.** It threw `PoolFull` after it had overwritten the larger element.

**Cause.** It was two or three separate writes. So it could also undo another thread's write.

**Fix.** It holds both elements, gathers the credit and room for both, and only then exchanges their bytes. That goes
for lists too. A swap with a local value is one update.

**Test.** `SwapTest.*` and `SequenceRaceTest.ASwapUndoesNoWrite`.

**Cost.** Both elements must fit the local budget at once, with a second copy of the larger if their sizes differ. Past
that, it throws `BudgetExceeded` and changes nothing.

**Tried and failed.** Nothing.
