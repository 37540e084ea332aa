# `update_chunks` beside a pop left dangling fields

**Found by** an independent, model-run test of the containers.

**How it showed.** It wrote 99 elements, threw for the popped one, and freed the 99 new objects.

**Cause.** Removals ignored the lease on a span, and the write-back could throw halfway.

**Fix.** Pops, `resize` and `clear` wait for leases, and new leases let a waiting removal go first. The write-back
checks the whole span under one pin before it writes. `Vector::write` keeps its run from being removed, and a range that
does not fit changes nothing.

**Test.** `SequenceRaceTest.ASpanThatLosesAChangedElementWritesNothing`,
`ASpanIsWrittenThoughAnUnchangedElementHasGone`, `APopIsNotStarvedByALoopOfSpans` and
`AWriteOfARunBesidePopsIsWholeOrNothing`.

**Cost.** A pop may wait up to 250 ms for a span. Each `Vector::write` takes a lease.

**Tried and failed.** Nothing.
