# An `OrderedMap` write threw, and was applied

**Found by** an independent, model-run test of the client library.

**How it showed.** A key's `operator<` threw once. An `update`, `put` or `take` passed that on, though it had changed the entry, and a taken value reached nobody.

**Cause.** The merge of a small leaf follows the change and compares keys, and it swallowed only `farheap::Error`.

**Fix.** It swallows every exception. A small leaf only wastes space.

**Test.** `UserCodeInACallTest.ATakeThatAComparisonFailsLeavesItsEntry`.

**Cost.** None.

**Tried and failed.** Nothing.
