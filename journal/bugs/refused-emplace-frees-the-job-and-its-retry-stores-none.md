# A refused `emplace_back` freed what its argument owned

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** `done.emplace_back(std::move(job))` threw `PoolFull`, and its repeat stored an empty job.

**Cause.** It moved the argument into a temporary, as did `try_emplace` and `Heap::make`.

**Fix.** They store a whole value from where it is.

**Test.** `MovedFieldsTest.ARefusedEmplaceLeavesItsArgument`.

**Cost.** None.

**Tried and failed.** Nothing.
