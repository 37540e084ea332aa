# A list's pop of large elements never ended

**Found by** an independent, model-run test of the client library.

**How it showed.** With elements of 10 MB under a budget of 32 MiB, `pop_front()` spun for ever.

**Cause.** It pins a node and its neighbours, and a write to one in the reserve for misses waited for room that its own
pins held.

**Fix.** That of second-large-write-guard-hangs. The pop now ends, or throws `BudgetExceeded` and changes nothing.

**Test.** `LargeSwapTest.AListsPopEndsThoughItsNodesDoNotFitTogether`.

**Cost.** None.

**Tried and failed.** Nothing.
