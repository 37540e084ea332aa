# Size shows half a group

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** Each group erases a map's only entry and puts another. Another thread's size() gives 0, and empty()
true.

**Cause**, with lines as in 0.3.0: the counts change one entry at a time, and their readers take no pin. For OrderedMap
see src/containers/tree/tree.cpp:264-270, and for HashMap src/runtime/groups/commit.cpp:100-116 with
src/runtime/heap/space.cpp:212-232.

**Fix.** A group applies its changes inside each container's `ChangeGate`, and `size()` and `empty()` read between two
passages. An ordered map's count changes inside the gate too, so two maps' sizes never show half of a group either.

**Test.** `OrderedMapRaceTest.SizeSeesAllOfAGroupOrNone`, and for `HashMap` the last tests in
`tests/api/clear_meaning_test.cpp`.

**Cost.** `size()` adds up a few counters for each thread, and beside many groups it briefly holds them back.

**Tried and failed.** One net change for each map was considered. It would still have let one map's size run ahead of
another's.
