# Saves stop when leader dies mid move

**Found by** an independent, model-run test of the core.

**How it showed.** A planned move begins while a program's link to the coordinator is out for 0.4 s, and then the
coordinator dies. Every server is up and the network is whole, but no flush ends until a coordinator leads again.

**Cause**, with lines as in 0.3.0: servers refuse the old shard epoch as stale and do not hand over their record
(src/server/replica/shard_copy.cpp:107). The owner asks only a coordinator (src/client/session_context.cpp:10).

**Fix.** None yet.

**Test.** `tests/known_bugs/saves-stop-when-leader-dies-mid-move`, which is expected to fail.
