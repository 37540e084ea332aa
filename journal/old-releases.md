# Refusing releases up to 0.3

**Problem.** Three known losses needed a program of 0.3 to go on writing to a newer pool: two tore or undid a group, and one lost a key on a
full server. Each had a proof that no fix existed, and each proof assumed that such a program must keep running. Serving those releases also
cost a second way to clear a container, to ask the leader, to report load and to seal a datagram.

**Decision.** Their programs, servers and leaders are refused. What they stored is read as before. A pool of 0.4 must upgrade node by node, so
no message changes, and each refusal rests on something that 0.4 already sends.

| Peer | Told by | Why not otherwise |
|---|---|---|
| Program | Its label has no ` +` | A new protocol version would refuse 0.4 too. |
| Leader | It adds no epoch to that label | The same. It has made the program the owner by then, which harms no data. |
| Server | On the coordinator's lifeline, its welcome is empty or it refuses the version | `Join`, the heartbeats and the greeting's version are the same in 0.3 and 0.4. A server of 0.4 pings its coordinators, but only when they are silent or it is busy. |

**Options that lost.**

- Fencing old programs that already have a heap open would lose their unsaved writes at the moment that a coordinator restarts. The status
  names them instead. A server now holds an overwrite that it cannot take back whoever sends it, so such a program can stall, but costs no saved value.
- Admitting a server only once its lifeline has answered would shut out every server that a coordinator cannot dial. So an old server is heard
  for a round trip, and never refused by a coordinator that cannot reach it.
- Treating a refused server as dead would give up its copies. It counts as cut off, so going back to coordinators of 0.4 loses nothing.

**Wrong guesses.** Every old server was thought to send an empty welcome. The real 0.1 and 0.2 refuse the greeting instead, and were let in.

The label was thought to tell all sessions of this release from old ones. A bare session, such as the benchmark's, keeps no
mirrors and so had no sign. It now ends its label in ` -`, and still voids the mirrors. Tests use that to leave a heap as 0.3 would.

**What stays for 0.4.** The note on a released copy, the offer of `SavedNothing`, version 1 in a server's greeting, and the flag for rotated keys.

**Tests.** `Ownerships.*Old*`, `OldLeader.*`, `Bound.AFullServerCanTakeBackTheOverwriteOfAnOwnerThatSendsNoNotes`, and
`tests/upgrade/in-two-steps` with the real releases.
