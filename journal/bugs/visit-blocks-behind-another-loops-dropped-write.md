# A visit blocks behind another loop's dropped write

**Found by** an independent, model-run test of 9becea01, which orders a thread's later calls after its dropped writes. No release had it.

**How it showed.** With the servers paused, a thread dropped an `erase` of a remote key on one `Loop`, and visited that key through another with a deadline of 5 ms. `try_visit` blocked for the heap's whole timeout.

**Cause.** `Batches::start` awaits dropped writes in the caller, and exempts only those of its own loop.

**Fix.** A loop's batch that must follow such a write goes to a straggler, whose task awaits it and is cut short at the deadline. It awaits only earlier writes, so two loops cannot wait in a circle.

**Test.** `LoopWritesTest.AVisitOnAnotherLoop*` and `VisitsAndDroppedOnesOfTwoLoops*`.

**Cost.** The visits of such a batch are made one at a time.

**Tried and failed.** Nothing.
