# Finished iterator fails the close

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A map's iterator keeps a copy of its last entry after the end. If that entry had owning fields and was erased, a `close()` beside the iterator throws, and the objects stay.

**Promises.** OWN-1, and OWN-18: close() throws only beside a live owning pointer or field.
A program walks a HashMap with a named iterator, and erases each entry. The iterator has reached the end, and the program has no
copy of any value. close() throws Error ("1 of its owning pointers or unstored fields were still alive"), and that object stays.

**Cause.** EntryIterator (include/farheap/detail/map_parts.hpp) keeps its copy of the last entry after the end. That copy inherits
the claim, which a close used to end, and now counts and leaves (LocalClaimShard::add_inherited).
The control ends the iterator before the close.

**Fix.** The table of local fields tells the library's own copies from the program's: an iterator's entries, and the values that a scan holds as bytes. They name their objects as before, but only until the heap closes or is handed over. A close drops those names once nothing can read the heap any more, and frees what only they kept. What the program has copied from an iterator [still stays, and is reported](close-frees-what-a-live-copy-keeps.md).

That also covers two siblings: an iterator that stopped half way, and one of a temporary map, which needed no erasure at all.

**Ruled out.** Dropping the entry at the end would break the promise that it outlasts one step. Dropping its names there could free an object that the program still reads.

**Test.** `InheritedClaimsTest.ACloseFreesWhatOnlyIteratorsKeep` and `SoWithAnIteratorOfATemporary`, which fail without the fix, and `ButNotWhatTheProgramHasCopiedFromOne`.

**Cost.** For values with owning fields only, each step of a map's iterator takes one allocation, and one more look-up for each field. A copy of the iterator now shares the entry, and costs none. Neither was measured.
