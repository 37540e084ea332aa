# A swap between chunk sizes changes another element

**Found by** an independent, model-run test of the client library.

**How it showed.** `swap(a[70], b[70])`, of a `Vector<long, 512>` and a `Vector<long>`, overwrote `b[4102]`, or threw `std::out_of_range`.

**Cause.** `try_swap_packed` found both elements with the first sequence's packing.

**Fix.** It uses each sequence's own.

**Test.** `SwapBetweenSequencesTest.EachHasItsOwnChunkSize`.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
