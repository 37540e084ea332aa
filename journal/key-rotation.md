# Rotating keys

## The problem

A tenant's key was a function of its name and the pool's secret, and a node knew one secret. A leaked key could be ended only by
stopping the whole pool. Only the chosen design was built; the others were rejected on paper.

## Where the accepted keys live

| Option | Verdict |
|---|---|
| In etcd, pushed to the servers | One command, but a restored etcd revives a retired key, and a server must answer before it has heard. A new secret would travel under the leaked one. |
| In the secret file, polled by the nodes | A wrong or half-copied file would act by itself, in pools that never rotate too. |
| **In the secret file, read on request** | The request carries the fingerprint of the operator's file, so a node takes no other. It costs a copy to each node for each step. |

The secret takes three steps (accept, use, refuse), so that nodes one step apart always share a secret. Before a step, each node must
show that it has the last one, synced. Tenants' keys are numbered rather than random, so that a new secret changes all of them.

## Which key a peer holds

A key ID in the PSK identity would have kept programs of 0.4 from using a new key. OpenSSL verifies only the first key that it is given,
so the node replays the hello into a fresh handshake for each candidate. Nothing has been sent by then.

## Who still uses the old key

A connection outlives its key file, so a list of connections cannot tell a program that would survive from one that would not. `retire`
therefore tries it: it cuts the old key's connections while that key still works, and sees who returns with it.

## Nodes that are behind

Three cases had a node that went on accepting a retired key: it had an old file, was loading its disk, or was not listed.

| Option | Verdict |
|---|---|
| Keep the step in etcd, and refuse nodes that are behind | A restored etcd revives the key, and a refused server costs a copy of its shards. |
| **Nodes pass on the latest step** | It needs no state, and one node that knows is enough. A tenant's keys are numbered, so a node that is behind can even accept the new one. |

The news is exchanged only once a server has been let in, so another pool with the same secret cannot retire this one's keys. A thief of the secret can send false news, and
shut tenants out until all nodes restart together. That thief can also remove every heap.

## What depended on the secret

Only the names of the coordinators' lists of servers. With new names, an empty etcd could have passed for a new pool, so the file keeps
the first secret for them.

## A test that was changed

A model that did not write it read `Rotation.AKeyInUseIsRetiredOnlyByForceWhichEndsItsConnections`. It had expected `AccessDenied` from an open heap, and now expects `Unavailable`.
The first expectation was wrong: a heap that the pool has once accepted treats a refusal as passing, and failing it would drop its unsaved changes. The new test is stricter, since
the flush must still fail, and both the saved and the unsaved value must then be read back. Only one of the two messages for a timeout named the key, which the test asks for. Both now do.
