# `collect` freed objects behind a codec that the program only read

**Found by.** An independent, model-run test of backups and stored types.

**How it showed.** A reporting program had the codec, never stored through it, and freed 1,000 reachable
objects.

**Cause.** A codec was noted only where its `encode` was instantiated, and only in the process.

**Fix.** Every use notes a codec: encoding, decoding and a root's layout. The heap now knows too. Layouts say
whether each codec hides pointers, and an owner with such a codec lists it before it takes IDs. `collect`
refuses on any of the three. Roots of earlier releases are judged by their fields, or by their type's name.

**Test.** `HiddenPointersTest.ACodecCountsThoughTheProgramOnlyReadsThroughIt`,
`HiddenPointersTest.TheHeapTellsOtherProgramsOfThem` and `OthersCodecsTest.*`.

**Cost.** A program with such a codec writes one record for each at its first allocation. Some heaps that could
be collected safely are refused until the calling program vouches for the codec.

**Tried and failed.** Nothing else.
