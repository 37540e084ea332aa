# A pop of another heap's object waited under a lock

**Found by** a model-run reading of the fixes to owning fields.

**How it showed.** With the servers paused, one thread popped an element whose object was in another heap. A write to the local
element beside it then waited for the pool too.

**Cause.** Such a move waits until its object's mark is saved, and did so with the element's chunk pinned.

**Fix.** The pop lets go, saves the mark and starts again, as it does when a mark needs credit. So do `take` and `swap`.

**Test.** `CutOffPop.OfAnotherHeapsObjectHoldsUpNoWriteOfALocalElement`.

**Cost.** Such a pop reads its element twice. After [four restarts](pop-of-foreign-owners-starves.md) it waits with the element held.
