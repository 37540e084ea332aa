# An update in a clone leaks another heap's own objects

**Found by** an independent, model-run test of the library.

**How it showed.** Entries of an ordinary heap, erased inside an update of a clone's value, left their objects allocated. No release had this bug.

**Cause.** If any of the caller's open writes was to a copy of a heap, every release in other heaps was dropped, whichever value had given it up.

**Fix.** Each claim is judged by the value that it leaves. One that a value in the object's own heap drops or hands over is freed as usual. So is a local owner's, since all that leaves a clone is in doubt already.
A swap is judged by its two containers, and a field that is stored straight into another open write by the value that had it.

**Test.** `RightfulFreesTest.AHeapFreesItsOwnObjectsInsideAnUpdateOfAClone`, `AHeapFreesWhatIsTakenFromItInsideAnUpdateOfAClone` and `AHeapFreesWhatMovedWithinItInsideAnUpdateOfAClone`.

**Cost.** None.

**Tried and failed.** Nothing.
