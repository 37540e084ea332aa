# Saves stop when a server misses a move

**Found by** an independent, model-run test of the core.

**How it shows.** A move begins while the coordinator's link to one server is out, and the coordinator then dies. No flush
ends until a coordinator leads again. Nothing is lost.

**Cause.** A server that is behind asks only coordinators for the record.

**Fix.** None yet, and none has been tried. The owner has the record, but a server cannot take one on a tenant's word. Servers
would have to pass records to each other, which needs a new request, and the rule that a deposed leader's records are ignored.

The owner could ask a current server to pass its record on, with the generation of the leader that sent it. But `Review::idle_since` assumes that
a server which is gone hears of no later epoch. It would have to wait for proof of that server's death, or a stale copy could pass for whole.
A stall that ends with the next leader is the lesser harm.

**Test.** `MissedRepair.OrMoveThatAServerMissesDelaysSavesUntilACoordinatorLeads`. The stall stays, as a limit in `docs/promises.md`, and the error names the missing leader.
