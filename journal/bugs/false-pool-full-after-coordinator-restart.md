# A false `PoolFull` after the coordinator restarted

**Found by** an independent, model-run check of a recorded history, once. The simulator then reproduced it, and so did a real pool.

**How it showed.** Two group calls threw "cannot allocate 394 B" with 4.6 of 251 MB used. Two servers of four were paused, and the
coordinator had just restarted.

**Cause.** A new leader that has heard from no holder of a heap keeps a whole server's room for each silent one. It took that guess
for a fact when it answered a refusal. The client made a like mistake: a wait that ran out threw `PoolFull` once a server had refused,
even if no leader had answered, as when allowances ran out with half of the pool's spare room unused.

**Fix.** The leader still sells none of that room. If only the guess is in the way, or its catalog is unchecked, it answers
`ReportFull::kUncounted`, and the owner waits. A wait that runs out after that answer, or with none, throws `Unavailable`.

**Test.** `Credit.RoomThatANewLeaderCannotCountIsWaitedForAndNotCalledFull` and `Credit.AllowancesThatRunOutWhileNoLeaderActsAreNoFullPool`.

**Cost.** With no leader, a full pool throws `Unavailable`, unless the program has had a `PoolFull` in the last 30 s. A program of 0.3
waits too, but still throws `PoolFull` at its timeout.

**Tried and failed.** Nothing.
