# A deadline waits for another reader's join

**Found by** an independent, model-run test of the Python package.

**How it showed.** A query with a timeout of 0.5 s took 10 s, while another thread ran the same join.

**Cause.** It waited for the join's mutex, and never looked at its stop.

**Fix.** That wait ends at the reader's deadline or token.

**Test.** `DeferredJoinTest.AReaderKeepsItsDeadlineWhileAnotherRunsTheJoin`.

**Cost.** None.
