# Server that only the leader reaches counts as a copy

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** A server whose `advertise` works only from the leader's machine counts as a copy. If its twin dies, reads time out, and with no disk the restart that corrects it loses those shards.

**Cause,** from reading. `reached` (Roster::note_dial, src/coordinator/state/roster.cpp:224) is the leader's own dial, and a move needs only the newcomer's outward pull. No other server has dialled it when the old copy is released, or detached by the open (Catalog::seal). In the control everyone can reach that address.

**Fix.** Each server dials every other on its roll until that has answered once at its address, and lists the rest in its heartbeats, for as long as it can reach some other. While most servers of other failure domains list one, no copy makes way for it. After 4 s it is unreachable.

**Test.** `StuckPool.AServerThatOnlyTheLeaderReachesTakesNoCopysPlace`, `StuckPool.AServerThatReachesNobodyCondemnsNobody`, `PeerDialsTest.*`.

**Cost.** One handshake for each pair of servers and start. Not measured. Servers of 0.5 dial nobody, and count as having got through.

**Tried and failed.** At first a server that reached nobody was believed too. `Restart.BesideAPausedServerLosesNothingWhenTheSurvivorDies`, which keeps all servers from each other, then had its newcomer condemned. Acting on any later failure between two servers was ruled out on reading: a cut between racks would have condemned servers that every program reaches.
