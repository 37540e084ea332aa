# Collect freed objects behind a derived codec in a heap of 0.3.0

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A maintenance program's `collect` freed 1,000 reachable objects of a heap that 0.3.0 had written
through a codec derived from `FieldCodec`.

**Cause.** 0.3.0 gave every such codec one kind of layout, whichever `encode` it had, and that kind was taken to hide
nothing.

**Fix.** Every codec's layout now says whether it hides pointers. One that does not say is judged by its fields, unless
the collecting program has a codec for it that shows them.

**Test.** `OthersCodecsTest.AnEarlierReleasesRootIsJudgedByItsFieldsOrByThisProgramsCodec`. Its neighbour had asserted
the wrong verdict for that layout, and now asserts it for the new one.

**Cost.** An old heap with an empty codec derived from `FieldCodec` is refused until a new program has opened that root,
or collects it.

**Tried and failed.** Nothing.
