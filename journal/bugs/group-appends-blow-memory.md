# Group appends blow memory

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** One group appends 10,000 times to one index entry, of 80 KB in the end. It takes 400 MB, and the
process is killed.

**Cause**, with lines as in 0.3.0: each change of size takes a new private copy, and none is freed or counted until the
group ends (src/runtime/groups/open_group.cpp:223-232), so memory grows with the square of the appends.

**Fix.** None yet.

**Test.** `tests/known_bugs/group-appends-blow-memory`, which is expected to fail.
