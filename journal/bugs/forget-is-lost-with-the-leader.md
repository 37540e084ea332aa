# A change of leader undid `server forget`

**Found by:** An independent, model-run test of the real programs.

**How it showed:** One server of a shard was forgotten, the coordinator restarted, and the other was
forgotten. The first was `down` again, and the shard was awaited without end.

**Cause:** The word was only in the leader's memory.

**Fix:** The claim and each roll list the forgotten servers, and the command answers once that is
stored. In a standstill no roll can be, so it answers at once and says so. The list is stored when
the standstill ends.

**Test:** `ForgottenBeforeANewLeader.*`.

**Cost:** One transaction for each forget, and for each return of such a server.

**Tried and failed:** A new kind of entry in etcd would stop a standby of 0.5.
And to believe the list before etcd is checked would let an old one give up a server that has since
returned.

The first fix waited for the store whenever no standstill had begun yet. With most witnesses silent,
that forget was never answered, so the others never followed. `GroupInDoubt.*` showed it.
