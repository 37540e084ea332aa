# A failed migration empties the objects behind pointers

**Found by** an independent, model-run test of the library as a C++ user.

**How it showed.** A map of `Ptr`s led to documents with a `UniqueField`. A conversion could not copy that field into a new document, and the error advised `exchange()`. When the conversion then threw, half of the old root's documents had lost their text.

**Cause,** from reading. Copies were accepted only if the root's own values had owning fields. And the freeze covered the container and plain frees, but not a move out of an object that the root points to.

**Fix.** If the old root's layout has a `Ptr` that leads to owning fields, the migration accepts copies of them, and no object of the heap may give up such a field while it converts. A store or an update is refused once its new value is known. A write guard can refuse nothing at its end, so it is refused at its start.

**Test.** `MigratedPointersTest.*`. They fail without the fix, and the script held on the fixed build.

**Cost.** A conversion that moved such fields now throws, and must copy them. An object that both documents name is in doubt from then on, so only `Heap::collect` frees it. Nothing lists what the root points to, so the refusal also meets other threads' unrelated objects, as that of `free()` does.

**Ruled out,** by reading. To refuse every write to an older object: IDs come from each thread's own runs, so they do not tell an object's age.
