# Size shows half a group

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** Each group erases a map's only entry and puts another. Another thread's size() gives 0, and empty()
true.

**Cause**, with lines as in 0.3.0: the counts change one entry at a time, and their readers take no pin. For OrderedMap
see src/containers/tree/tree.cpp:264-270, and for HashMap src/runtime/groups/commit.cpp:100-116 with
src/runtime/heap/space.cpp:212-232.

**Fix.** None yet.

**Test.** `tests/known_bugs/size-shows-half-a-group`, which is expected to fail.
