# How the coordinator works

These are the rules in detail and their reasons, as of release 0.7. [The manual](../../docs/internals/coordinator.md) has the outline.

Coordinators decide where shards live, which servers are alive, and who owns each heap. They are never
on the path of a read or a write. The decisions are a state machine with no I/O, in
`src/coordinator/`, and [the control protocol](../../docs/internals/control-protocol.md) is what it speaks. [Terms](../../docs/internals/terms.md) defines this page's words, with an example.
Thresholds that are not [settings](../../docs/operating/cli.md#nodes) are constants in the code.

## Leading

Any number of coordinators may run. Every server sends its heartbeats to all of them, and one leads. The leader holds
every record in memory, and is etcd's only writer.

A leader that was paused may wake believing that it still leads. So each transaction also replaces etcd's `leader` key, with a value that never repeats, on condition that the key
is still as this leader last wrote it. One that was replaced, or given a restored etcd, can then change nothing, whatever its timers say. Nobody
sees a record until it is stored and [witnessed](#witnesses).

| A standby takes over when | After |
|---|---|
| The `leader` key has stopped changing. An idle leader keeps renewing it. | 2 s |
| It hears and reaches more servers than the leader does | 2 s |
| The key is its own, from before a restart | At once |

Standbys do not forward. A program that can reach only a standby cannot open a heap, or learn of a failover.
Programs and servers ping a quiet coordinator, and dial afresh if it does not answer, so nobody stays with one that hangs.

## Detecting failure

A server that is *down* is replaced, but may return with its data. One that is *gone* has ended.

| What is seen | Verdict | After |
|---|---|---|
| The server's link closes, and its port refuses a connection | Gone | At once |
| Another server joins at its address | Down, then gone | At once, then one heartbeat |
| It is down, and another server at its address is heard steadily | Gone | 1 s |
| It is silent, and an owner cannot reach it either | Down | 0.75 s |
| It is silent | Down | 3 s |
| It answers probes, but its heartbeats wait for its disk, and [half of the others sync far faster](../slow-disks.md) | Down, and avoided until a sync is fast | As if it were silent |
| The same, but only an owner's writes wait | Slow: replaced in that heap alone, and avoided likewise | 1.75 s |
| It is heard, but two connections in a row to its address fail | Unreachable: replaced everywhere | 1 s, or 21 s if they time out |
| It answers the leader, but no other server has ever reached it at its address, or most servers of other failure domains have not, counted both by heads and by data, or two or more with over three quarters of the pool's data have not | The same. Until they have, no copy makes way for its own. Of two groups that cannot reach each other, the one with less data gives way. | 4 s |
| It is heard, but one heap's owner cannot reach it | Replaced in that heap alone | 2 s |
| It is heard, but its repair of a shard gets nowhere, or it does not get the record | The repair goes to another server | 4 s |
| An owner keeps waiting far longer for it than for other servers, or its long answer comes at under an eighth of their rate | Slow: replaced in that heap alone | 1.2 to 2 s |
| Its workers keep losing their cores, and other servers' do not | Slow: replaced everywhere | 1.25 s |

A server gets no shard, and adds no capacity, until it has answered the leader at its address. A leader that reaches fewer than two servers, or fewer than half,
suspects its own firewall: it replaces nobody for that, and those that hold copies keep their capacity.
Failed dials prove nothing while either end is out of descriptors.
A draining server gets a shard if no other can take it, but never once a leader may have told it that it can stop.

A slow server is replaced only where a sound one can take its place. Only a few count as slow at a time, and the second takes more evidence.
One that is slow, or keeps going down, is *avoided*: it gets no shards unless something
is waiting for the room, or their copies would otherwise share a failure domain. That lasts longer with each relapse.

A server does not count as slow in a heap while it is the source of a repair there. Nor does an owner's report count
while its workers have their cores and are busy: that server is [hot](#hot-servers). A shard's last
member that serves reads is replaced only if it is gone, or a client cannot reach it. If it is merely slow, or
only the coordinator cannot hear it, it stays until the repair has ended.

A server that is gone is replaced at once, but a firewall that rejects refuses connections too. So a shard's last copy
is replaced, and counts as lost, only on proof: another server has its address, an operator has forgotten it, or its *lifeline* has ended. That is
an idle connection from each coordinator, which the server's kernel closes in good order when the process ends.
A proxy's end would look the same. So it counts only once the server's own link has closed too, and only if the server's `advertise` is its own socket and it has
said that the connection came from the coordinator's real port, with the odd TCP segment size that the coordinator chose. A proxy's onward
connection has a size of its own.
For a server with a disk, [only an operator's word is proof](restarts.md#no-proof-of-death).

Silence counts only while the coordinator itself runs. It counts more slowly when most servers are
silent, and not at all when every one is. So a stall of the coordinator, or of a whole machine, condemns
nobody. A wrong verdict costs a repair, never data.

When owners cannot reach many servers at once, the pool is taken to be overloaded.
Their word then hastens no verdict, and the two replacements above that rest on a lasting complaint or
stall wait much longer. Owners are told to complain less often.
One cut-off program with many heaps can have this effect too.

[Measurements](../figures/pool.md#failover) has the time until saving resumes.

## Repair

Each copy of a shard holds the writes saved during a span of epochs. A complete member's span runs from
zero to now. A new member's starts when it joins, and an ousted copy's ends when it is ousted. A repair
merges one copy into another whose span it touches, and the record names the source.

| Case | What happens |
|---|---|
| A member fails | It is ousted, and a new member takes its place. That takes writes at once, and pulls the rest from the survivor. |
| It may soon be back, or is | The pull waits, and the server [catches up](../../docs/internals/catching-up.md) in its old place. |
| The survivor then dies, and the ousted server wakes | The ousted copy becomes the source, and [supplies reads](../../docs/internals/protocol.md#reading) through the new member. |
| No member is complete | Ousted copies may differ in unsaved writes. So the member that has been filling longest pulls from them, and the others from it, unless it fails. |
| A shard is lost with no complete member, or its old copies have returned since | An owner may have opened it without them. Until it is settled, the first member alone pulls from them for as long as it is a member, and no server brings an ousted copy in beside a member that may be alive. |
| The same, and no server is spare | One joins with its copy once the other member has pulled all of it, or joins empty if two others hold all that it does. If the failed member is the one that pulls, saving waits until it is back or a server joins. A forgotten one is emptied once an ousted copy can be pulled, if the shard can spare it, or if its disk has been replaced and it is forgotten again. |
| There is nowhere to put a replacement | The member stays, and saving waits. If it comes back, nothing needs repair. |
| The only place is a server with an ousted copy | It is admitted again, and keeps that copy. After several turns in one repair, it replaces only a member that is proved gone or forgotten. |
| The owner cannot reach a member, and once failed to reach the only spare server too | The spare is used when 3 s have passed since that failure. |
| A holder restarts with its disk | Its copy counts for nothing until it has been [compared](restarts.md#the-comparison). One that is old or damaged is refilled from empty. |
| Both members are silent | Nothing changes. Calls wait, and then throw `Unavailable`. |
| The copies that are not proved gone leave a gap | The shard is lost. Its reads throw `DataLost`. New members take its writes, and hand them on as usual, so that it is whole again if the missing copies return. |
| A member's [tombstones](../../docs/internals/server.md#memory) near their limit | If a member is complete, and the ousted copies are proved gone, the record drops those copies. The members then forget their tombstones. |
| A member of a lost shard has no [room for more tombstones](../../docs/internals/server.md#memory) | Its erasures wait. If only servers that are proved gone could close the gap, the record drops the old copies for good, and the members forget their tombstones. A forgotten server may return, so the log names it, and its copy goes only if it is then forgotten again. |
| Nothing is saved for some epochs | Ousted copies' spans grow over them. The leader knows this if no owner can have seen them, if a member died without seeing the shard's epoch, or if a member or the owner says so. When the owner has gone, it changes the shard's epoch, so that the members' word covers the owner's last. Otherwise it asks the owner, and waits up to 2 s, before it calls a shard lost. An owner that has yet to be heard waits, and throws no `DataLost`. |
| A planned move | A third member joins, and the leaver's copy is released once that is complete. |
| Another member falls silent during the move | It becomes the leaver, and goes once a whole copy has been heard from after that. |

### Giving up a copy

Every decision about a copy rests on one verdict, in `cover.cpp`. A copy is *at hand* if its server is heard and has answered at its address, and it is neither unchecked, missing nor set aside.
A shard can *spare* a copy if each of its writes is on two others at hand, and no [mend](../../docs/internals/protocol.md#corruption) may need it. The catalog checks each change again, and logs an `internal error` in place of one that breaks this.
No other copy goes, unless its server is proved gone or has no use for it, or an operator has written it off with a second `forget` or `accept-loss`.

An ousted copy stays on record, whatever the verdict on its server, until the shard can spare it.
One that may have missed no write is then only *released*: its server erases it once the members have answered a ping, and the leader
recalls it if a member fails first. On a server that is silent or cannot reach the members, it stays on record until every member has taken a write
or been levelled, or the server is proved gone or forgotten. Meanwhile the status counts it among that server's shards, and a drain of that server waits.
A new owner does not level such a copy. So if the heap has had an owner since, a recalled copy is used only as the last resort.

With no server to spare, its server is admitted again with the copy, as is one that has rolled back with placeholders. First it levels its own tail: it gives up each write that a complete member has neither got
nor replaced, and takes that member's state of the key. The member must have outlived the failed one by a second, checked its checksums, and mended what it can from the copy.
The copy stays out, and saving waits for a spare server, if it cannot reach that member, lacks the room for what it has missed, or has a drop in its tail that the member lacks. So does one on a server of 0.6 that needs levelling.

A copy that a new owner has
[set aside](../../docs/internals/protocol.md#taking-back-unsaved-writes) is neither a source nor admitted again until it has rolled back.
While a repair waits for room, no drain moves a shard.

## Placement

Misses share a packet only if they go to the same server. So a heap stays on few servers, whatever the size of the pool.

A new heap goes on the eight least loaded servers, in proportion to their capacity. Its preferred copies
go on the four of them that are least read from, counted in shards, and its second copies on the others.
A pool of fewer than eight shares them. A shard's copies are in
different failure domains unless saving waits, and no server in another has room and is within the owner's reach. They move apart as soon as one does. Until then the pool is not healthy,
unless every server that its status lists is in that domain, drained or forgotten. Each roll lists the servers of the others, so the status keeps them for as long as they are dark.

In each role a heap has a *width*, four by default, and its *homes* are that many servers: those with the
most copies. A heap with a large share of a pool with many heaps has a width to match. A server is *balanced*, *comfortable* or *crowded* by its fullness. All three levels rise with the pool's mean.

| Shards move when | How |
|---|---|
| A server stays above balanced, or another is well under the mean | All that a heap has on the server moves together if it can. Otherwise single shards move among the heap's homes. |
| It is also crowded, or any server has refused credit | Shards go wherever there is room, and their heaps widen. |
| A heap grows so fast that a server would be crowded before moves could end | Its shards go to much emptier servers at once. The forecast counts credit. |
| A heap has copies outside its homes, and has not lately grown fast | They go to homes that stay comfortable, or trade roles with a second copy that is on one. |
| A server fails or is draining | Its copies go to their heaps' homes or to one new server for each heap, unless those are crowded. The emptiest comes first, but none gets a long queue while others are idle. |

Shards 2n and 2n + 1 are put on the same two servers only if no other suitable server has room, since each holds the twins of the other's [undo blocks](../../docs/internals/heap-format.md). Evening out and gathering wait while a repair or a drain runs, or a server is [awaited](../../docs/internals/catching-up.md). [Sizing](../figures/pool.md#width-in-a-full-pool) has the widths in a pool that is 90% full. They leave alone a heap that is being [cloned or exported](../../docs/operating/clones.md).

## Hot servers

Servers tell the leader what each heap's reads cost them. For one that is over `hot_percent` (50) busy, the leader takes the
first of these steps that helps, busiest heap first, and then looks again. A step must leave every
recipient clearly less busy than the hot server was. None widens a heap, and `rebalance = false` turns all off.

| Step | Moves data |
|---|---|
| A shard's second copy becomes the preferred one, if its server is a home for reads too | No |
| All of a heap's shards do so together | No |
| After 5 s, a heap's preferred copies move to the coolest server that has room. Evening out leaves that heap alone for an hour. | Yes |

## Space

A pool must refuse writes while it still has the room to repair a failure, and with no coordinator on the path of a write.
Clients buy credit from servers, and servers sell only up to an allowance from the leader. The
allowances add up to the pool's capacity less the repair headroom, which is the largest server's
capacity and an eighth. It is more if the second largest is larger than the rest together, since the survivors must pair up. A pool of two servers keeps only the eighth. If a small third server would put it past its limit, it keeps the old one, and is `At risk`, until it is within the new. Copies that are missing count as used
from the moment that their server fails or restarts, and an ousted copy does not count beside them while its shard has a complete member. A tenant's quota is split in the same way
among the servers that hold its heaps, and counts no more than two copies of a shard.

With three failure domains or more, the headroom is also at least the largest domain's capacity and an eighth. That limit starts to apply once the pool is within it, and each
[roll](#witnesses) carries it. A failure does not lower it, since that is what the room was kept for. A drain or `farheap server forget` lowers it by up to that server's capacity.

With two domains and three servers or more, each domain holds a copy of every shard, and must still do so without its largest server. So the limit is twice the lesser of what the two would have left, each less an eighth of that server.
A domain of one server counts whole. This limit starts, is carried and is lowered in the same way, by up to twice a server's capacity.

Shards move whole, so each survivor can be left with a gap, and the eighth covers the gaps of small shards only. The leader packs larger shards, on paper, onto all servers but
the largest server or domain, and with two domains also into each by itself. It gives each of their heaps an allowance of its own. Such a heap gets `PoolFull` [before the pool is full](../bugs/whole-shards-do-not-fit-the-repair-headroom.md), and heaps with small shards can use the rest.

An allowance rises only out of what no server might still be spending, so the total holds as long as
heartbeats arrive. Half of the spare bytes are held back for whichever server runs short first. With no
leader, servers keep their last allowances, so about half of the spare space can still be allocated.

When a shard changes servers, the owner claims its credit on the new member, which grants that whatever its
allowance. Until a replacement has its order, which waits for etcd, the leader counts that claim for it. An owner also goes on spending while a member is out of reach, so the leader counts that member's
share from the first complaint, and keeps as much unsold as there is credit, up to 1/128 of the limit.
While no leader has heard of it, the owner holds that share on the other member.
Anything beyond that comes out of the headroom, and is not sold again. A claim can cover writes that had already
landed, so where credit is short the owner returns what is spare once they are saved.

When a move or repair ends, a server's allowances for the pool and the tenant fall by what it drops. Each allowance says which drops it has counted, and the server subtracts the others itself. When no server has room for a repair or a drain,
shards move off those that are over 70% full, however small the difference. If that moves nothing, just enough
move off one server for the shard of a waiting repair, or of a server that waits to stop, to fit there.

An owner that is refused credit asks the leader. That raises the allowance or moves shards, and answers
`PoolFull` only when under 2% of the budget is left, or no shard of the full server fits elsewhere
and no transfer, late heartbeat, fresh complaint or drop that waits for etcd is in the way.

A shard that lies only on silent servers counts toward the limit and its tenant's quota at its last known size, on top of what has been written to it since.
That ends when its servers are proved dead or forgotten, and it is lost.
A new leader has to guess that size: as much as the heap's largest shard, up to twice their mean, or, if it has heard of none, enough for the heap to fill
the silent servers. For a quota, it goes by the bounds that each roll carries: on the tenant's heaps, and on what servers may sell the tenant with no leader,
which is about half of its spare room. And no leader knows how much of a half-filled member's share was copied, and so counts twice.
The leader sells none of that doubtful room. An allocation that lacks only that room waits, and throws `Unavailable` at its timeout.

Before that, it recalls credit if more than a 32nd of the pool, the tenant's quota or the server is held
that way. Every half second it asks the owners concerned to empty their purses, and the allocation waits
up to 3 s for them, unless its heap has been refused in the last 30 s. A paused or cut-off owner keeps its credit.
A living owner says farewell before it hangs up on the leader. So if its host closes that link in good order without one, the process has ended, and the allowances tell its servers so. They do when its [lifeline](../../docs/internals/coordinator.md#ownership) has closed, too.

## Ownership

Each open raises the heap's owner epoch, by which servers refuse the last owner. If the heap was not
closed, the leader first asks after its owner:

| The owner | The open |
|---|---|
| Answers the leader, or is still sending to servers after 3 s | Throws `HeapInUse` |
| Is proved to have ended | Succeeds: at once if it has no connection left, and else after 3 s of silence |
| Has no lifeline on record, and no connection | Succeeds |
| Is silent for 3 s otherwise | Throws `HeapInUse`, unless it is a takeover or has stated a silence |

There are two proofs.

- An owner holds a *lifeline* to two of its servers: an idle connection, which its kernel closes in good order when the process ends. A firewall can only reset it, and a proxy shows by its segment size.
  The owner repeats its greeting there, unanswered, whenever it has had to dial that server again, and so finds one that has been forgotten.
  An open returns only once the record says that there is one. When a server reports its end, the leader takes that mark off, so the proof outlasts every node.
- The record has the owner's *site*: its machine, boot and network namespace, where it holds an abstract socket. An opener tells the leader if that socket has gone, or if the machine has booted since.

An owner that has heard no leader for 1.5 s pings its servers, so it keeps its heap while they can hear it.

`heap remove` takes the same checks. `heap release` gives a silent owner's heap to an owner that never connects, which fences the first and ends its credit.

In a [handover](../../docs/reference/handover.md) the leader passes each request on to the owner once etcd has taken a write, and stores nothing about it. The owner then closes the heap, and the other's next open finds it free.

A takeover whose asker hangs up before its record is published is taken back, and nobody sees it. The roll in etcd names the deposed owner, so a new leader
takes it back too, if most witnesses never had that roll. An asker that is still there then asks again.
A takeover that is itself taken over before it has returned throws `Fenced`.

## Pool identity

The numbers in the next section mean nothing across pools, so `Membership` judges a server before its roll is believed. The *identity* is a random ID, a fingerprint of the
pool's first secret, and the etcd prefix. It is stored with the first heap, and every later roll carries it, so a disk keeps it too. A server takes no roll with another ID,
and keeps its own under a leader of 0.5, whose rolls have none.

| The coordinator has | It may lead | It lets in a server with an identity |
|---|---|---|
| An ID in its note | If etcd has that ID. If it has none but has had heaps, it must name one of this pool's servers. | Of that ID |
| None, and etcd has one | If the secret is its own, or once a server has shown that ID | Of etcd's ID |
| None, nor has etcd | Yes | Of its own secret and prefix |

It notes the ID of the first server that it lets in so. It does not lead while it refuses servers and hears no others. A server whose roll has had heaps and has no identity
must name a server that etcd or the note does, if they name any, unless it holds no heap and its roll is older than etcd's. One with no such roll may join any pool, even if damage to its disk is the reason.

A standby goes over to another ID of its own secret and prefix, as after a `pool init`, once a server shows that ID, a leader is at work under it in etcd, and no server with the old one is heard.

Two leaders with different stores would outbid each other for ever. So one that has lost its servers three times running, with its claim untouched, stands aside for a minute.
One that has led for over ten seconds holds out twice as long.

## When etcd comes back old or empty

A restored etcd may name servers that no longer have a shard's newest writes. The servers know better, so the leader checks etcd against them.

Each version of a record has a random ID, and lists its last 64 ancestors. Servers refuse a record that
does not descend from their own, and report which one they hold. The leader opens no heap and repairs
no shard until every live server that the record names has agreed with it.

| A server holds | The leader |
|---|---|
| An ancestor | Sends it the record |
| A descendant | Stores the server's record |
| A heap that etcd lacks | Stores it during `farheap pool recover`. Otherwise the heap is an *orphan*, and [waits for an operator](../../docs/operating/operations.md#disputed-heaps). |
| A record from another history | Waits for an operator to choose. If the two had different owners at one owner epoch, both are fenced. A removal in etcd stands. |

The records of the last 10,000 removed heaps are kept, so a server that slept through a removal needs no operator.
Each [roll](#witnesses) carries the quotas and drains, and a recovery writes those of the newest back.

### Witnesses

Silent servers may hold records that nobody else has, so a leader also has to know whether etcd went
back. Up to 16 servers are *witnesses*, spread evenly over the failure domains. Of three domains or more, each has fewer than half. One that is down, drained or about to stop is
replaced, with the consent of both the old group and the new.

Each transaction raises a number in the `leader` key. The leader then sends the witnesses a *roll*: that number,
a digest of all records, and every server that may hold one. Every server gets a roll when it joins, and
when the witnesses change, so any of them can say whom to ask.

| To | A leader needs |
|---|---|
| Publish a transaction's records | Half of the living witnesses to hold its roll |
| Begin its term | More than half of the witnesses to show their rolls, or all that are not gone. It is one more while any is [restarting](restarts.md#witnesses). |

The two groups share a server, so a roll with a higher number than etcd's shows any rollback that
matters. Servers that have answered a new leader take no more records from an earlier one.

A new leader goes on at once unless it has a *doubt*. It then waits for `farheap pool recover`.

| Doubt | Shown by |
|---|---|
| etcd is behind | A server's roll, or the coordinator's *note* in its `state_dir`. That has the servers, and the number of the last roll on which they changed. |
| etcd was restored from a snapshot | Its raft index is below the one in the `leader` key. |
| Its files may have been replaced | Its raft term is not the one in that key, and the coordinator has no note. One is made only while etcd is seen to be sound. |
| Too few can tell | Half of the witnesses or more are gone. |

The first three go into the `leader` key, so they outlast the leader. With no roll, record or note at all, the pool waits for [`farheap pool init`](../../docs/operating/cli.md#starting-a-pool) instead.

The command rebuilds records until they match the newest roll's digest. If they never do, every server on the roll or in the note must report or be given up, but for one that is gone. Then:

| A heap that | Is |
|---|---|
| No server holds, and the roll shows that none should | Removed again |
| The digest leaves out, or the roll lists as left over, or one of its members has dropped, or only servers hold that the roll does not list as up | An orphan |
| Rests on such servers, while two or more others are missing | *Outdated*. It neither opens nor changes until all but one of those return with it, or until `farheap heap accept-loss`. Each roll lists such heaps. |
| Is none of these | Moved past any epoch that an owner may have seen, if a record is still missing |

A *leftover* is an orphan, or a removed heap that a server which is up still holds. An owner's requests name its record, and a leader that has gone on without that record fences it.

While it waits, the pool is at a *standstill*. Open heaps read and save, but none opens or closes, and no shard
moves. `farheap status` names the servers that are awaited, and `farheap server forget` gives them up.
Each roll lists the forgotten servers. A new leader takes that list only after its check, since an old etcd would not know that one has returned.

So a pool stops changing while more than half of its witnesses are silent, and a new leader cannot begin
while half are. In a pool of two, that is one silent server and a change of leader within 3 s of it.
Here a server is gone only by [proof](../../docs/internals/coordinator.md#detecting-failure) or an operator's word, or if the leader has let it stop. One that merely refuses connections counts as silent,
and so does one that died before this coordinator started, until it is restarted or forgotten. With three or more failure
domains, the pool outlives any one of them together with its leader.

## Messages

### Servers

A server proves the pool's secret, and keeps a link to every coordinator.

| Message | Direction | Purpose |
|---|---|---|
| `Join` | Up | Its ID, address, failure domain and capacity. The ID is new at each start, unless it has a disk. It is judged together with the roll and the heartbeat that follow. |
| `RefuseServer` | Down | It is not let in, and dials again. If [another process has its place](restarts.md#a-copied-disk), it ends. |
| `Heartbeat` | Up, every 250 ms | Usage, load, its fills, the servers that it cannot reach, and the heaps that have changed. A `CopyReport` tells of each copy that is idle, rolled back, damaged, unchecked or missing. |
| `LoadReport` | Up, with each heartbeat while it is at work | How long its workers were kept from their cores, and when it is hot, what each heap's reads cost |
| `TrafficReport` | Up, each second while it is at work | Each heap's reads, writes and pages |
| `WantRecord`, `RecordUpdate` | Either | A heap's record. Upward, it is how etcd is rebuilt. |
| `Roll` | Down, then up to every coordinator and after each `Join` | The pool's [identity](coordinator.md#pool-identity), the witnesses, the forgotten servers, those that may hold records, the heaps that silent ones may still hold, and a number that shows whether etcd has gone back. A server keeps the highest, and follows the leader of the highest generation. |
| `Briefing` | Down | To a server that is [restarting](../../docs/internals/catching-up.md#from-a-disk): the records that it must hold before it compares its copies, and its disk's last sync count |
| `WaiveCheck` | Down | An operator has given up the holders that a copy could not be compared with. |
| `Allowance` | Down | How much credit it may grant, in all and to some tenants and heaps, and which owners have ended |
| `OperatorCall`, `OperatorReply` | Up, down | `ping`, after a second of silence. `server.stop`, with each heartbeat once it has been asked to stop. |
| `KeyUpdate` | Either | The keys that are in force |
| `DiskProbe`, `DiskProbeAnswer` | Down, up | Shows that a server with late answers lives, and how long its disk takes to sync |
| `Nudge` | Down | Nothing, but a host that has restarted resets the link. |
| `WantDigest`, `Digest` | Down, up | A summary of one shard, for `farheap verify` or before a server stops. The server then mends what it found corrupt. |

### Programs

A program proves its tenant's key. Each request may be repeated, and gets a `HeapReply`, which can say
to try again or to try another coordinator.

| Message | Purpose |
|---|---|
| `OpenHeap`, `CloseHeap` | Take or give up ownership; create or destroy |
| `Watch` | Fetch the record, and get a `RecordUpdate` for each later change. With `has_lifeline`, have the record say so. |
| `ReportUnreachable` | A member does not answer, or answers only pings. |
| `ReportSlow` | A member answers far later than the others. |
| `ReportBadPath` | A member answers on its stream, but not by datagram. It only shows in the status. |
| `SetAside` | A new owner has levelled the members, so ousted copies must take back what those lacked. |
| `SavedNothing` | The owner saved nothing to these shards in these epochs, so copies ousted before them are still whole. |
| `ReportFull` | A member has refused credit. |
| `OwnerHeartbeat`, `Farewell` | An idle owner asks whether the coordinator still leads, or hangs up and lives on. |
| `RecallCredit` | From the leader: return all credit that is not in use. |
| `FindHeap`, `StillReading`, `NameHeap` | For a [clone or an export](../../docs/internals/protocol.md#snapshots): fetch a record without owning the heap, put off its moves, and name the clone. |
| `PublishHeap`, `OpenPublished`, `RenewLease` | Close a heap as the next [version](../../src/protocol/published_heap.hpp) of a name; take a lease on the current one; keep it, and get a later record. |
| `RequestHandover` | Asks the owner to hand the heap over. `kInUse` says that it ignores that. |
| `HandoverNotice` | From the leader, for each such request. The owner answers `HandingOver`. |
| `OwnerPing` | From the leader, when someone else wants the heap. The owner sends it back. |

## Why a leader doubts etcd

| `farheap status` says | Cause |
|---|---|
| `etcd has gone back or is empty` | A server, or the coordinator's note in its `state_dir`, knows more than etcd. |
| `restored from a snapshot` | Even if it lacks nothing |
| `no note` | etcd has restarted, and the coordinator's `state_dir` is empty too. |
| `half of the servers ... are gone` | They lost their memory as the leader changed. In a pool of two with no disks, that is one server. |

## When a server with no disk may stop

| The pool | The server |
|---|---|
| Has room for its shards | Is drained, and ends when it holds none. Every shard keeps two copies throughout. |
| Has another server on its way out, or down for less than 10 minutes | Waits for that one to return, unless both can be spared with the [repair headroom](../../docs/operating/deploying.md#5-start-the-servers) intact |
| Cannot take its shards, as in a pool of two | Stays, and serves, until another server joins or the heaps are removed. Were it to go, one crash would lose them. |
| Has a shard that is lost only because servers were forgotten | Hands over what was saved to it since. With an older part it stays, even if it has a disk, until those servers return or are forgotten again. Its log names them. |
| Has a heap that etcd lacks, or that has two histories | Stays until `heap adopt` or `heap remove`. A drain waits too. |
| Has no other complete copy of some shard, or only one that is unchecked, damaged or unreachable, or has no leader | Stays. Even one that holds nothing waits for a leader, since it may have been given a new heap. |
| [Refuses it](../../docs/operating/operations.md#what-belongs-to-another-pool), or cannot hear it because its disk is full | Ends after 10 s, unless it has heaps and no disk |

## Operators' calls

These are the calls of release 0.7.0, which `src/coordinator/operator/` answers. A `heap` is a name within `tenant`, or an ID. A `server` is an address or an ID.

A heap's name that is not UTF-8 also travels in hexadecimal, under its key with `_hex` added.

A call is repeated until it has an answer, so a command that changes something first looks up the ID, and sends that. An `id`
overrides `heap`, and is never taken for a name. With `confirmed`, an answer waits until the servers have vouched for etcd, as
`heap.remove`, `heap.finish_import` and the start of a drain always do.

| Call | Arguments | Answer |
|---|---|---|
| `ping` | | Nothing |
| `status` | | The pool, its servers, its tenants and its busiest heaps. `standstill` is null, or says whom the leader is waiting for. `awaits_init` and `awaits_recovery` say whether it needs `pool.init` or `pool.recover`, and `disputed_heaps` how many need `heap.adopt`. `sealed_heaps` has the `tenant` and `name` of each heap that never opens again, which leaves `healthy` true. `refused` has a sentence for each server that is turned away. |
| `pool.init` | | The number of `heaps`, once the pool is at no standstill |
| `pool.survey` | | `standstill` while etcd is unchecked, the servers `heard`, `missing` and `refused`, the heaps that are `may_be_old`, `outdated` and `disputed`, and `lost_records` |
| `pool.recover` | `force` | The same, once the pool has gone on. The order lapses 2 s after the last call. |
| `heap.adopt` | `heap`, `tenant`, and optionally `server` and `name` | The heap, whose `dispute` is then null |
| `heap.list` | `tenant` (optional) | Each heap's owner, size, health and `read_width` |
| `heap.show` | `heap`, `tenant`, `confirmed` | The same, with `shards` and their `copies` |
| `heap.versions` | `heap` (the public name), `tenant` | Each version as in `heap.list`, with its `readers` |
| `heap.accept_loss` | `heap`, `tenant`, and optionally `announced` | The heap, once its record names no old copy of a lost shard, and no shard waits for a comparison. If the list `announced` lacks shards that do wait, it does nothing but give those as `may_be_old`. |
| `heap.release` | `heap`, `tenant`, `owner_epoch` | Nothing, once that owner no longer has the heap |
| `heap.remove` | `heap`, `tenant`, `force` | The heap as it was, or nothing if the heap with that `id` has been removed already |
| `heap.start_import` | `tenant`, `name` | If that name is free, `heap`: a reserved name to open. Such a heap is removed when its owner has gone. |
| `heap.finish_import` | `heap`, `tenant`, `name` | Success once the heap has that name |
| `heap.digest` | `heap`, `tenant`, `shard` | A digest from each complete copy whose server stays up. Until then `kRetry`, four times a second. |
| `server.show` | `server`, `confirmed` | Its `id`, whether it is `draining`, whether another process has `replaced` it at its address, and how many `shards` it holds |
| `server.drain` | `server`, `cancel` | The same |
| `server.stop` | `server` | Success once it may end. Until then `kRetry`, with what it waits for. |
| `server.forget` | `server` | Its `id`, and `stored`, which is false during a standstill |
| `tenant.list` | | Each tenant's heaps, bytes, quota and load |
| `tenant.quota` | `tenant`, `bytes` (null for none) | |
