# Server that only the leader reaches counts as a copy

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** A server whose `advertise` works only from the leader's machine counts as a copy. If its twin dies, reads time out, and with no disk the restart that corrects it loses those shards.

**Cause,** from reading. `reached` (Roster::note_dial, src/coordinator/roster.cpp:224) is the leader's own dial, and a move needs only the newcomer's outward pull. No other server has dialled it when the old copy is released, or detached by the open (Catalog::seal). In the control everyone can reach that address.

**Fix.** None yet. One to try: Before a move ends, have the member that stays dial the newcomer at its address, and treat a failure as a stalled fill.

**Test.** `tests/known_bugs/server-that-only-the-leader-reaches-counts-as-a-copy`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
