# An erasure in a clone freed the original's object

**Found by** an independent, model-run test of the library.

**How it showed.** Values owned objects in a second heap. Erasing them from a clone freed all 200.

**Cause.** A clone copies fields as bytes, so both heaps owned each object.

**Fix.** A clone or an import frees nothing in another heap. An object that is moved out of one is put in doubt.

**Test.** `RightfulFreesTest.ACloneFreesNothingInAnotherHeap`, in `tests/containers/rightful_frees_test.cpp`.

**Cost.** Such objects wait for `Heap::collect`, even if the original has gone or never had them.

**Tried and failed.** Nothing.
