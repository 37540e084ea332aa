# A sort of opaque elements outgrows the cap

**Found by** the model that fixed [the wider bug](sort-of-decoded-elements-outgrows-cap.md), of which this is the rest.

**How it showed.** A sort of 32 MB of elements, each with a `Codec` and a private `std::set`, kills a program with a budget of 64 MiB and a cap of 128.

**Cause.** The library cannot see into the class, so it counts the element's stored bytes. Decoded, it takes twelve times as much.

**Fix.** None, and none was tried. A `Codec` has no way to tell its decoded size, and the allocator's totals include other threads' blocks.

**Test.** `tests/known_bugs/sort-of-opaque-elements-outgrows-cap`, which is expected to fail.
