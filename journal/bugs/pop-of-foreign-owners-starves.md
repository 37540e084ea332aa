# A pop of other heaps' objects starved beside pushes

**Found by** an independent, model-run test of the fix of
[pop-of-foreign-object-waits-under-lock](pop-of-foreign-object-waits-under-lock.md). No release had it.

**How it showed.** Beside pushers, `pop_back` ended five times in 8 s.

**Cause.** It let go to save its element's mark, and then always found a newer element at the end.

**Fix.** After four restarts it waits with the element held. An outage meets it in an earlier try, unless it begins just then.

**Test.** `OtherHeapTest.ARemovalThatKeepsFindingNewElementsEnds`.

**Cost.** Such a pop can take five round trips, and holds up writes of its chunk for the last.
