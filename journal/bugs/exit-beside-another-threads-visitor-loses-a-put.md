# An exit beside another thread's visitor loses a put

**Found by** an independent, model-run test of the library as a C++ user. The manual admitted it.

**How it showed.** A put had returned, and another thread was blocked in a pipeline's update of that key. `exit(0)` waited out the timeout, had status 74, and lost the put.

**Cause,** from reading. An exit saves past a write guard or an `update`, whose pins are at rest and have the old value. A visitor's pin was not at rest. The report supposed that a `noexcept` visitor keeps no old value, but every update already copied it, to a place that no other thread knew.

**Fix.** While a visitor runs, its pin is at rest and names that copy. The exit saves it as it does a guard's.

**Test.** `PipelineEndingTest.AnExitBesideAVisitorThatStaysSavesTheValueFromBeforeIt`, which hangs without the fix. The script held on the fixed build.

**Cost.** Four stores and a load for each visit that updates, with no locked instruction. One thread that updated local 8-byte values through a pipeline took 62.2 to 63.5 ns a visit before, and 63.5 to 64.9 after, with one run at 86.8. Those are six runs each, at `-O1` on a crowded machine, and each is its best of 400 rounds of thread time. The main job was not measured.
