# An awaited visit failed without throwing

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** The guide's first example confirmed 100 deposits, and made 33.

**Cause.** A batch's error was only a field of its result.

**Fix.** `visit` throws, and `try_visit` is the old call. If an update was made too, an error that invites a retry becomes `OutcomeUnknown`.

**Test.** `LoopWritesTest.AnAwaitedVisitThrows`.

**Cost.** A program that reads `error` gets a compile error that names `try_visit`.

**Tried and failed.** Nothing.
