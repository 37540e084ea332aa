# Rotation misses a coordinator that is not listed

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A tenant's retired key still works at a coordinator that `FARHEAP_POOL` left out.

**Cause,** from reading. The commands take the coordinators from FARHEAP_POOL (apps/farheap/rotation_commands.cpp:38), though every server knows them all.

**Fix.** None yet. One to try: Take the list of coordinators from etcd.

**Test.** `tests/known_bugs/rotation-misses-a-coordinator-that-is-not-listed`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
