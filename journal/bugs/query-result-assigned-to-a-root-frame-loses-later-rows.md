# A query's result that was assigned to a root frame lost later rows

**Found by** an independent, model-run test of the new proxies.

**How it showed.** After `trips = trips.distinct()`, 100 flushed rows were not in the root.

**Cause.** The handle then named a temporary. Other containers' handles refuse that, and a frame's did not.

**Fix.** A frame holds the same `ContainerSpace`, so the assignment throws `UsageError`.

**Test.** `PassingValuesTest.AQuerysResultCannotTakeARootFramesPlace`.

**Cost.** Such a result needs a variable of its own.

**Tried and failed.** Nothing.
