# A sort of opaque elements outgrows the cap

**Found by** the model that fixed [the wider bug](sort-of-decoded-elements-outgrows-cap.md), of which this is the rest.

**How it showed.** A sort of 32 MB of elements, each with a `Codec` and a private `std::set`, kills a program with a budget of 64 MiB and a cap of 128.

**Cause.** The library cannot see into the class, so it counts the element's stored bytes. Decoded, it takes twelve times as much.

**Fix.** Such an element counts as a tree node for each stored byte, unless its `Codec` has `allocated_bytes`. The allocator's totals were no option, since they include other threads' blocks.

**Test.** `SequenceMemoryTest.ASortCountsElementsAsTheyAreOnceDecoded`.

**Cost.** Without that function, runs are shorter, and a large sort may take one more pass. A `Codec` that compresses still needs it.
