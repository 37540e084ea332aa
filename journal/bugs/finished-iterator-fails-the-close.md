# Finished iterator fails the close

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A map's iterator keeps a copy of its last entry after the end. If that entry had owning fields and was erased, a `close()` beside the iterator throws, and the objects stay.

**Promises.** OWN-1, and OWN-18: close() throws only beside a live owning pointer or field.
A program walks a HashMap with a named iterator, and erases each entry. The iterator has reached the end, and the program has no
copy of any value. close() throws Error ("1 of its owning pointers or unstored fields were still alive"), and that object stays.

**Cause.** EntryIterator (include/farheap/detail/map_parts.hpp) keeps its copy of the last entry after the end. That copy inherits
the claim, which a close used to end, and now counts and leaves (LocalClaimShard::add_inherited).
The control ends the iterator before the close.

**A fix to try.** Drop the entry when the iterator steps to the end.

**Fix.** None yet. Dropping the entry at the end would break the promise that it outlasts one step, and dropping only its names could free an object that the program still reads. The leak is the lesser harm, so [the fix that caused it](close-frees-what-a-live-copy-keeps.md) stays.

**Test.** `tests/known_bugs/finished-iterator-fails-the-close`, which is expected to fail.
