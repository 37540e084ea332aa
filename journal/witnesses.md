# Witnesses: acting on an etcd that may have gone back

## The problem

etcd is restored from a backup, the coordinators restart, and the two servers that hold a heap's newer
record are silent. The new leader then serves an older copy, or makes a second heap of the name. The first
defence was a roll, sent to 16 servers soon after each change. It failed if the change was under 0.3 s old,
and if those servers were silent as well.

Both holes have one cause. The leader acted whenever it saw no evidence of a rollback, when it should act
only once it has seen evidence of none.

## What any answer must cost

Take a set S of servers. Suppose that a leader may publish a record while it hears only S. Suppose too that
a new leader may begin while it hears none of S. Let the first publish, take etcd back, and start the
second. It sees exactly what it would have seen had nothing been published, so it must act alike, and is
wrong. So for every S, one of the two leaders has to wait. The only choice is which.

| Option | A sitting leader needs | A new leader needs | Verdict |
|---|---|---|---|
| Assume a rollback at every election | Nobody | All servers but one | A rack that dies with the leader stops every repair. |
| A majority of each heap's own holders | | | Two copies have no majority that outlives one failure. |
| Tell witnesses "changes may follow", and sum up when things are quiet | Nothing on the path of a change | All but one, whenever the pool was busy | It is the first option just when failures come. |
| Every server is a witness | Half | More than half | 256 sends and answers for each transaction, and a list that costs the square of the pool. |
| Sixteen witnesses, spread over the domains | Half of the living | More than half | Chosen. |

Only the last was built. Half, and not a majority, lets a pool of two replace a silent server, and lets a
sitting leader outlive one of two domains. Two leaders could each find a half, so a term opens with a
ballot that more than half must accept, as in Paxos. Changing the witnesses takes both groups, as in Raft.

It needed no new message. Servers already sent each roll straight back to every coordinator, which is an
acknowledgement, and the roll's list of heaps became a map of notes with the same encoding. A pool was
taken from the first release to this one and back under load, one node at a time, with no wrong answer.

That list had to go in any case: 64 KB for 4,000 heaps, to 16 servers and back, in every transaction. A
digest of the records' IDs does its work in 8 bytes, and does it better. A leader whose rebuilt records match
it has everything, and need wait for nobody else.

## What is left, and why it must be

A dead witness can never answer. Waiting for one would need an operator after every power cut, and after any
crash of a two-server pool's leader with one of its servers. So the leader goes on once each witness has
answered or is known to be dead, and the holders of copies have been heard. That leaves two cases.

1. Half or more of the witnesses that the leader knows of have lost their memory, and nobody that it hears
   has a later roll or record. Every node that it can know to ask has then told it just what it would have
   after a crash of those servers with a sound etcd.
2. etcd is empty, and it hears only servers that were never in the pool while it had a heap. That is a first
   start, message for message.

Servers and coordinators keep nothing on disk, so in both the evidence is destroyed or cannot be known to
exist. No rule can tell the two histories apart. A pool could refuse in both, but then it would never
start, or recover from a power cut, without an operator, whose `server forget` gives the same answer.

A note on each coordinator's disk and [`farheap pool init`](first-starts.md) have since closed the second case, and most of the first.

## What the simulator found on the way

With restores allowed at any moment, 29 of the first 4,000 seeds failed. Most were the pool rightly waiting for
dead servers, which the simulator now forgets. One was the wrong "not found" in
[the coordinator's journal](coordinator.md#two-deaths-in-a-move). Working through the seeds and the argument
gave three more rules.

| Hazard | Rule |
|---|---|
| A record reaches only the owner and is then lost, so its epoch is used again for other members. | If records stay missing, every heap leaps 2^20 epochs. |
| A leader with an empty etcd hears a new server first, and its rolls outrank the old pool's. | A pool's number stays at zero until it has a heap. |
| A deposed leader is revived by a restore to its own claim, and stores a heap that it had drafted (one seed in 100,000). | A second heap of a name that no server holds is removed. |

Each rule was then taken out in turn, against 5,000 seeds and the forced tests.

| Rule removed | Seeds that fail | Forced tests that catch it |
|---|---|---|
| A new leader waits for the records to come back | 65 | `Rollback.*` |
| Records wait for the witnesses | 0 | `Witness.NoRecordIsSeen…` |
| A new leader waits for more than half | 0 | `Witness.ANewLeaderNeeds…` |
| Every server gets a roll | 0 | `Rollback.ToNothingIsNoticed…` |
| Servers ignore an earlier leader's records | 0 | Only the unit test of `RollKeeper` |
| The leap | 0 | None at first, then `Rollback.OfARecordThatOnlyTheOwnerHas…` |

As with [replication](replication.md#is-each-rule-needed-and-would-a-test-say-so), random faults find only the
shallow mistake. Each of the others needs two copies replaced, a restore, and just the right servers silent.
