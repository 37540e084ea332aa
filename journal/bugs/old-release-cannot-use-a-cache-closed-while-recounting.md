# Old release cannot use a cache closed while recounting

**Found by** an independent, model-run test of backups and stored types.

**How it showed.** After a crash, a 0.3 program stores into a large Cache and closes cleanly before it has recounted it.
The operator goes back to the 0.2 build. The heap is still format 2, so 0.2 opens it, but put and size throw
TypeMismatch at every start.

**Cause**, with lines as in 0.3.0: src/containers/second_chance.cpp:92-95 appends the recount's progress to the summary
"s" without raising the format.

**Fix.** None yet.

**Test.** `tests/known_bugs/old-release-cannot-use-a-cache-closed-while-recounting`, which is expected to fail.
