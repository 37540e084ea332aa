# A pop lost an update that ran beside it

**Found by** an independent, model-run test of the containers.

**How it showed.** Up to 7% of finished `+=` were in no element, and popped values owned freed objects.

**Cause.** A pop copied its element and then moved the end, holding nothing in between. A writer checked the ends before
it had its pin, and not after.

**Fix.** One rule, at the top of `chunked_sequence.hpp`: every call holds its element first, and only then asks whether
it is in the sequence. A pop holds it until the end has moved. Readers check again too, since a chunk that was freed and
made anew could show them an empty slot.

**Test.** `SequenceRaceTest.APopHasAnUpdateThatBeganBeforeIt`, `AWriteThatAPopOvertakesThrows` and
`EveryUpdateBesidePopsIsInSomeElement`.

**Cost.** The fast pop takes one more uncontended lock. Once any element of a sequence has been written in place, its
pops take a pin.

**Tried and failed.** Nothing.
