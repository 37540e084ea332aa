# `remove_root` just after an opening leaked what the root owned

**Found by** an independent, model-run test of the library.

**How it showed.** Nearly all of 20,000 objects stayed, and the next flush threw `Error`.

**Cause.** The sweep for an earlier owner's garbage took this owner's mark for one of those, and cleared the container before its values were read.

**Fix.** The sweep passes over a container whose values this owner has yet to read.

**Test.** `RightfulFreesTest.TheSweepOfAnOpeningLeavesARootThatIsBeingRemoved`, in `tests/containers/rightful_frees_test.cpp`.

**Cost.** None.

**Tried and failed.** Nothing.
