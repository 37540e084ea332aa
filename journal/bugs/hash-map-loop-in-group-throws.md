# Hash map loop in group throws

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** A loop over a HashMap in a body works while the map is wholly resident. Once one entry has been
evicted, and the map has an unsaved write, it throws UsageError about a write guard that the caller does not hold.

**Cause**, with lines as in 0.3.0: the scan calls Space::save_all (src/runtime/heap/space.cpp:155), and
Barrier::check_may_flush (src/runtime/write_back/barrier.cpp:60) counts the open group (open_group.cpp:37). size() goes
the same way.

**Fix.** The save that a loop or a count begins with steps out of the group: it lets go of the group's pins, and runs as
if no group were open.

**Test.** `GroupBodyTest.MayLoopOverAMapThatIsNotResident`.

**Cost.** None.

**Tried and failed.** Nothing.
