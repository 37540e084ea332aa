# How a server restarts from its disk

These are the rules in detail and their reasons, as of release 0.7. [The manual](../../docs/internals/catching-up.md) has the outline.

A server that restarts with its disk is a server that was paused, but for one thing: the disk may be old or damaged. This page says how the pool takes
it back. [Operations](../../docs/operating/operations.md#disks) says what an operator does. The messages are in `src/protocol/restart.hpp`, the leader's side is
`src/coordinator/repair/restarts.cpp`, and the verdict is `src/server/replica/copy_check.cpp`.

## No proof of death

The ID of a server with a disk ends in `0d15c`, and lasts as long as the disk. Records name servers by ID, so even a leader that has never heard the server
knows. Neither the end of its process nor another server at its address is [proof](../../docs/internals/coordinator.md#detecting-failure) that its copies are gone. Only `farheap server forget` is.

It is replaced as promptly as any other, unless the pool is coming back from a power cut. That is when half or more of the servers that are heard have restarted since it was
last heard, were not stopped on purpose, and fell silent no more than 10 s before it. It then keeps its shards until 15 s after the last of them returned, or half as long as that one was away, up to ten minutes.

## Coming back

1. The server loads its disk, joins, and says that it is *restarting*. The status shows it as `starting`.
2. The leader gives each of its shards a new epoch, so that nothing which it acknowledged before can still come to count. Once that is stored, it sends the records and a `Briefing`.
3. Every copy that those records give the server is *unchecked*, even in a heap that the disk has never heard of. Such a copy takes no write, and gives no read, tail or repair page.
   No other copy is ousted or dropped on its account.
4. The server compares each copy with the shard's other holders, which takes a round trip or two.
5. Where it was replaced meanwhile, a copy that has passed [catches up](../../docs/internals/catching-up.md).

## The comparison

An old disk is a true picture of an earlier moment. So a copy is sound for the shard epochs that it saw end, and only the later ones are in doubt. Each copy keeps an *extent*,
which says how far it has the owner's stream with no gap, which write is the last under its watermark, and by which epoch that was saved. A fill takes that epoch from its source.

| Evidence | Verdict |
|---|---|
| The copy has reached the watermark that its owner sends in the new epoch | It passes. |
| It has reached the first watermark that a member was sent after its span, or its own cutoff | It passes for the epochs before. That is how an ousted copy does. If that watermark was a new owner's, a complete member gives its last write instead. |
| Another copy was sent no write in the first epochs of its span | Nothing was saved in those, so it passes for them. |
| It has reached the watermark of another copy of those epochs | It merges what it lacks of that copy's tail, and passes. A watermark lags, so a tail may hold saved writes. |
| It has not, and a complete member has passed | It is *old*, and reported as *missing*. So is a copy that the disk has damaged. |
| There is none | It stays unchecked. If other copies suffice, it is replaced after 2 s. Otherwise calls throw `Unavailable`. |

A tail may hold unsaved writes too, so it is merged only where the next owner will level them or set them aside. An ousted copy merges one only while no complete member has passed.
One of two members that is short of room does not keep what the other's tail replaces.

Two unchecked copies vouch for each other, unless both disks are [known to be old](#old-disks). An old copy stays until the record empties it. A damaged one vouches for nobody.

A missing copy is refilled from empty where it is, because the others have forgotten the tombstones that it missed. That waits until they are known to suffice, and have stored the shard's epoch.
Nothing was saved in that epoch, so the emptied member's span includes it, and it can vouch for a twin that restarts before it hears any more.
A copy whose checkpoint did not load may load at a later start. So it never makes its shard lost, and if the others do not suffice, only an operator gives it up.

`farheap heap accept-loss` takes the holders that are silent or missing off the record. The copies that are left then pass unless one of them, or the owner, shows that they are behind.
Such a copy is kept, and [the heap is sealed](../last-copies.md). The verdict waits for every holder's word, and counts a first watermark that came before any write of its span. A watermark whose epoch is unknown shows that a copy is behind only if no other holder's span has its write.

A disk whose span starts earlier on record than it remembers has forgotten a fill. So the leader moves that start back only to where the disk has put it, and lists the rest as ousted spans.

## Old disks

Each batch of the log that changes a copy, other than an unchecked one, raises the disk's *sync count*. Heartbeats report it, the leader stores all disks' counts in etcd with its next renewal of the claim, and the briefing gives it back.
A disk that is below it is *known to be old*. Its copies pass only on the word of an owner, or of a copy that has passed. It remembers that for each heap, through restarts, until they have passed or been refilled.

If they have no such word, `accept-loss` *seals* the heap. They then pass as on any operator's word, so that the heap can be cloned or exported, but it never opens again. Any owner is fenced.
The seal is the last owner epoch, 2³² − 1, so no later record can end it, and servers serve no owner from that epoch on.
Only the proof of a complete member that has passed, or has more, then counts against a copy, since nothing else could replace it.

The count in etcd lags by under a second while a leader runs. A disk that lacks only those writes, or whose count etcd has lost, is not known to be old. Nor is one while its server or the leader runs 0.6.

## A failed disk

A server whose log has failed is silent, and is replaced. Once it is asked to stop it talks to other nodes again, and is drained from its memory. With no spare server, it goes only if its twins have working disks. It confirms no write and no fill, so its disk may still come back.

## A copied disk

Two processes with copies of one disk have one ID. The second is refused while the first is heard, and otherwise joins as a restart with an old disk. Its briefing puts its
address into every record that names the ID. So a process that is not restarting, and that a record names at another address, has been followed. So has one at the same address whose random *run ID* is not
the last that was briefed. Each roll lists those, for the disks that have started more than once. The leader sends it no record,
and has it end. After a restart its copies are compared like any others.

The address may still lead to the first. So a server gives its run ID on each coordinator's lifeline too, and gets no shard until the process that is heard has answered there.

## Witnesses

An old disk has an old [roll](coordinator.md#witnesses). So while any witness that has answered is restarting, a new leader needs one more than a majority, or all that are not gone. The briefing follows the
present roll, and a server is not chosen as a witness before it.

## Damaged files

A copy that is lost is *missing*, and is never taken for an empty one. Its heap's record is kept for as long as it is. After a gap that no segment's whole start follows, or a checkpoint of a heap with no record, every copy that the disk
knows nothing of is missing too, until the server has been [briefed](restarts.md#coming-back).

A copy whose checkpoint does not load keeps that file, the segments with its entries, and its place in each census. Each start tries it again, until a record ends or empties the copy.
Later segments are cut as usual, which such a start reports as a gap.

| Found | Taken for | Cost |
|---|---|---|
| A flawed batch that nothing follows, beyond the mark | A torn write. Only one batch is ever unsynced. | It is dropped whole, and the next segment takes its numbers. If it had been synced after all, the disk is an [old one](../../docs/internals/catching-up.md#from-a-disk). |
| A gap in the log's numbers, or an end before the mark | Damage | Each copy that no later entry of its own, or census, shows to be whole. The reader goes on at the next sound entry, or after a damaged header at the next batch. |
| A checkpoint that is flawed, unreadable or missing | Damage, which may pass | That copy, for this start |
| A segment that cannot be read | Unknown | The server does not start, and changes nothing. |
| A flaw in a heap's first or last record | Damage | That heap's copies |

A census follows any change within a second, plus a millisecond for each copy. So only damage to what was synced in that last second before a crash can pass for a torn write.
