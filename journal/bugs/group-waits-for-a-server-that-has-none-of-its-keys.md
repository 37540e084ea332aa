# Group waits for a server that has none of its keys

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** With no leader, one silent server stops a group whose keys are all on sound servers.

**Cause,** from reading. Each batch of groups writes a share to all 64 shards, and waits even for the empty ones (src/runtime/formats/group_journal.cpp:178).

**Fix.** None yet. One to try: Do not wait for shards that the group did not touch.

**Test.** `tests/known_bugs/group-waits-for-a-server-that-has-none-of-its-keys`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
