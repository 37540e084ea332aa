# An update in a clone leaks another heap's own objects

**Found by** an independent, model-run test of the library.

**How it showed.** Entries of an ordinary heap, erased inside an update of a clone's value, left their objects allocated. No release had this bug.

**Cause.** If any of the caller's open writes was to a copy of a heap, every release in other heaps was dropped, whichever value had given it up.

**Fix.** A claim that a value in the object's own heap drops is noted, and is still released. All others are dropped as before, since a wrong free would lose the original's data.
So an object that is taken or popped, and not erased, inside such an update still stays allocated.

**Test.** `RightfulFreesTest.AHeapFreesItsOwnObjectsInsideAnUpdateOfAClone`.

**Cost.** A set entry for each such claim until the writes end. Not measured.

**Tried and failed.** Nothing.
