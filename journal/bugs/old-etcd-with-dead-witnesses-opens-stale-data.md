# An old etcd opened stale data once half of the witnesses had restarted

**Found by** reading. The manual listed it as a limit.

**How it showed.** A server slept while its heap moved to servers that had joined later. The other witness restarted, etcd was restored, and the
coordinator restarted while the new servers were silent. An open got the sleeper's old copy.

**Cause.** With too few witnesses to vouch for etcd, the leader asked only the servers that this etcd named. Its own note of the pool's servers
counted only if etcd was empty, and the sleeper's old roll overwrote it.

**Fix.** It waits for the noted servers too, and an old roll takes none off the note. With no note, it waits for `farheap pool init`.
[The journal](../first-starts.md#dead-witnesses) has what is left, which takes an old disk under the leader as well.

**Test.** `DeadWitnesses.*`.

**Cost.** A coordinator that has no note needs one command after half of the witnesses have ended.

**Tried and failed.** See the journal.
