# How the data protocol works

These are the rules in detail and their reasons, as of release 0.7. [The manual](../../docs/internals/protocol.md) has the outline.

[Terms](../../docs/internals/terms.md) defines this page's words. The messages are
declared in `src/protocol/data_messages.hpp`, the owner's side is `src/client/`, and the server's is
`src/server/replica/`. [The control protocol](../../docs/internals/control-protocol.md) covers coordinators, and
[the datagram format](../../docs/internals/datagram-format.md) the packets of a miss.

## Saving

A member takes a run only at exactly its own owner epoch and shard epoch. It applies a record that is
newer than both its stored version and its watermark, so a repeat changes nothing. It keeps a
tombstone until that is saved, and then while anything could bring the object back: an ousted copy, a filling member that may have pulled from one, or
a page that the member is itself waiting for. So a move keeps none for long.

Before a server says "stale" or "not served", it sends its record, as the reason of a "stale" that answers no request. So an owner that
has missed a move or a repair needs no coordinator to go on. It holds back a record with an ousted copy that was made while the owner had no link
to the leader or to any server, since the leader grows that copy's span over such epochs. The lowest bit of the record's ID is then clear.

A member keeps what a write replaced until a watermark passes it. If a run frees over 4 KiB, and more than it carries, the member answers
"kept". The owner then sends the watermark at once, and a flush waits until every member has acknowledged it.

Each server has a window of 2 MiB. The session copies a batch only into the frames in those windows,
and records of 16 KiB or more not at all.

## Dropping a container

One record in each shard's stream empties a container. It is the erasure of a key in container 2⁶³, and the
key names the container and the version of the last write before it. So it is saved, levelled, repaired and
forgotten as any tombstone is. The owner writes nothing more to the container until it is saved.

| A member that takes a drop | |
|---|---|
| has nothing newer in the container | unlinks its table, returns the credit, and frees the objects in the background once the drop is saved |
| has newer objects, because a repair or a resend brought the drop late | sweeps out the older ones, and until then neither acknowledges the drop nor finishes the repair |
| keeps its tombstone | ignores the container's objects up to that version, from the owner or from a repair |

A member frees the table once its watermark passes the drop, and until then reports it as used. The owner sends that
watermark at once, and a flush waits until every member has acknowledged it. So the space is free even if the owner then crashes.

## Attaching

A server that has rejoined may still have an old tail, and a rewrite would put that above what was saved in its absence. So the owner rewrites only what some member has *in view*.

| A member that | Has in view |
|---|---|
| is complete, or has been sent a watermark since it joined | Every write |
| has been sent only writes | Those of that owner and later ones |

For any other write the owner waits until a member is complete. In a lost shard it skips one that the first member holds, since the repair passes that on. If only another member holds it,
writes to the shard wait until it returns or is given up. So they do while a lost shard's record still names a complete member.

The cost follows the writes that were in flight, not the size of the heap. The owner reads from one server at a time, and keeps 4 MiB
of values. It reads the pages with the others again, 4 MiB or one page at a time, and so needs room for about twice the largest value.

An ousted copy cannot be fenced, and may hold a write that was never saved. An owner therefore leaves a
*save notice* with the servers when it knows better:

| The last owner | The open |
|---|---|
| closed the heap with everything saved | skips steps 3 and 4, and needs only one server |
| crashed, but outlived the replacement of a member | does not wait for the repair |
| crashed, and a member failed at about that time or later | has the ousted copies set aside. It needs two live servers. |

A shard with no complete copy does not hold up the open: calls on it wait, or throw `DataLost`.
A lost shard's old copies cannot be levelled. If they return to an owner that opened it after a crash, its reads wait until every member
is complete, and until then that owner's notice vouches for neither the shard nor a clean close. The same goes for an owner that opens it after a crash, during that repair.

### Taking back unsaved writes

Until a write is saved, each member keeps the object or table that it replaced. A repair passes those objects on,
each dropped one after its drop. What does not fit beside its successor in a page is pulled at the end. The fill waits for room to
keep them all, and is not done before it has them.

1. The new owner levels the members, and sends the leader their watermark as the *cutoff*.
2. The leader marks the ousted copies as set aside, which changes the shard's epoch. The owner levels again, and can then read.
3. When such a server gets the record, it undoes every write above the cutoff and says so. Its copy can then be a source again.

A member with no [memory](../../docs/internals/server.md#memory) to keep a value *holds* its overwrite: it puts the key in its tail, applies nothing more
of that run, and answers "held". Once every member holds or has applied the run, the owner sends it again, after a note that says so.
The member then leaves a *placeholder* for the value, which reads as corrupt. No key depends on one, since the next owner finds
the key in a tail and saves it again before it sets a copy aside. A fill starts by pulling the keys that its source has held, so that stays true
after a move. A copy with placeholders is used only once the other copies are proved gone.

## Reading

A complete member answers. While all of those have been out of reach for 250 ms, the owner asks a filling member whose
source would complete it. That member pulls the hashes that the request reads, and then answers: a miss costs one more round trip, and a
count waits for the shard's whole share of its container.

The owner stops routing reads to a former member before it counts any
write as saved without it. Misses use datagrams, and fall back on a stream for large objects and
anything unusual. On a stream, scans and agent calls go to the less busy copy, and the rest to the
preferred one. A scan's cursor is a hash, so each page may come from either.

Bytes that arrive count as an answer, and so do those that the server takes of the next request that it must answer.

| A server has owed an answer for | The owner |
|---|---|
| 25 ms | pings it, if it owes only scans and agent calls, and no bytes are arriving |
| 50 ms | asks the other copy too, and takes the first answer. It never does so for an agent call. |
| 250 ms | reports it to the coordinator every 250 ms, and stops waiting for its credit |
| 1 s | [finishes an agent call itself](../../docs/reference/agents.md#what-a-call-sees), if it has the agent |
| 10 s, or 200 ms on a link that had been idle | dials it again |

If one answer has been arriving for a second at under 16 MiB/s, the owner asks the other copy too, unless that has lately been about as slow. If both then crawl, it hangs up on the second.

A read, an allocation or an open ends in `Unavailable` after the heap's timeout. A write is sent again for as long as the heap is open. Whoever waits for it gives up once, for the timeout, no batch has been saved and some shard has not been getting its bytes through. Bytes stop counting once a member has refused a write, or its link has broken, five times in a row, and while it answers only reads.

## Corruption

A corrupt key or value never reads as absent, and never displaces a sound copy. A server knows a corrupt key because it does
not hash to the 24 bits that the index keeps of it. Such an object is a *stray*.

| What meets it | A corrupt value | A stray |
|---|---|---|
| A read | The other copy answers, and the owner mends the bad one. | The same. If the value is sound, the checksum proves the key, and the server restores it. Until then the older objects of its cell read as corrupt too. |
| A write | replaces it | replaces it, if its value is sound |
| A scan or an agent call | has it mended, and starts the page again | The server restores a key with one flipped bit. Otherwise it ends the page there, and refuses the next, which the other copy answers. |
| A count | counts it | counts it, unless the key may have been written again. The other copy then answers. |
| A fill | asks the shard's other holders for it. With no sound copy, it stays corrupt. | The same. The source restores an unsaved write's key from its tail. |
| A new owner's levelling | rewrites the key as another member has it | The same |
| A member that has taken no write since another copy was whole, and finds that copy without the version | knows that it was never saved, and takes that copy's state of the key | |
| The same member, and several copies that lack the version, its own included | knows so if their spans reach back to a watermark that an owner sent below the version. It goes back to the value that was replaced. | |
| A fill that pulls a write newer than any that the owner has sent to this member, which has been sent some | knows that it was never saved, and goes back to the value that it replaced | |
| [Scrubbing](../../docs/internals/server.md#scrubbing), `verify`, or the other server's stop | has the server ask the other holders for that version | The same. If a complete member has saved past it and lacks it, it goes, with the older objects of its cell that the member lacks. |

If no copy can answer, and no fill may yet get the object from an ousted copy, the call throws `DataLost`. A fill waits for a complete member's answer, and 2 s for an ousted copy's. It then ends, but its server
goes on asking, and the leader keeps that copy until it answers, is proved gone or is forgotten. Reads of the object wait meanwhile.
A restart makes a server forget what it was asking for. So before that copy goes, the leader has a member check its checksums. A new leader does so for every shard that it finds in repair.
An object's version and sizes, the links between its pieces, and its container's name, index, count and what places its keys carry error-correcting codes. A tail, a shard's epochs and watermarks, a save notice and a heap's record have a CRC32C.
So one flipped bit there changes nothing. A server ends, and is replaced, if it finds worse damage in an index entry or under such a CRC. As in any
program, its code, its stacks and its working buffers are only as safe as the machine's RAM.

## Credit

An object costs `footprint()` bytes on each copy: its key and value, 56 more, and a sixteenth of
whatever is over 256. A server holds a *balance* for each owner, lowers it as writes grow the heap,
raises it as they free space, and states it in every answer. The balance outlasts a broken connection, and lapses when the heap is closed,
opened again or removed, or the leader has seen the owner's process end. A program's exit returns what it has not spent. A server never refuses a write for want of credit. If it has no room for one, it reports
that write as used, and the leader moves shards off it.

A container also costs 320 B in each shard where it has an object. The owner pays that with its first
allocation there. That, and what a `put` overpays because it has not read the old value, comes back once the heap's changes are saved. The runtime saves them by
itself before it throws `PoolFull`, when the leader recalls credit, and when such deposits pass both 4 MiB and the heap's dirty bytes.

The owner deals the balances out into one *purse* for each shard, from which an allocation is a single
compare-and-swap. A purse grows with use and shrinks while idle. A charge is settled when its batch is saved.
When the leader recalls credit, every purse is emptied, and for a minute idle ones shrink to nothing. A
server that gives less than was asked is asked again, less and less often.

The session also holds a reserve for [guarded writes](../../docs/reference/failures.md#while-a-write-waits-for-the-pool). It buys 4 MiB from a server only while all owners'
credit there is under an eighth of what the server has to sell, and returns that at a recall.

A journal or a sort's rewrite needs room only for a while. What a server will not sell for those, the owner borrows with `ClaimCredit`, which passes the
allowance but not the capacity. It allocates nothing there until it has returned the loan, or the allowance has come to cover it.
A server lends to heaps in the order that they asked, and owners borrow in the order of the servers' IDs. `src/protocol/loan.hpp` has the messages.

An allocation that its purse cannot cover waits. It throws `PoolFull` only after the other purses have
been emptied, the server has refused, and the coordinator has found no way to make room, even by
recalling other heaps' credit. For a while after that, a silent coordinator is waited for only briefly. After several refusals in a row, a request that is no smaller is
refused at once, [for a moment](../../docs/reference/failures.md#a-full-pool) or until the heap frees room. One of them meanwhile takes the long
way, which renews that answer or ends it. A wait that times out throws `Unavailable` if no leader has answered it in the last 3 s,
or if the last answer was that the pool's room cannot be counted.

## Snapshots

A [clone or an export](../../docs/operating/clones.md) must see one instant of a heap that goes on changing.
A write is saved only once every member of its shard has it. So while one complete member of each shard refuses writes, nothing
is saved, and those members hold what a crash of the owner could leave. The caller is a *reader*, and takes a *snapshot*:

| Step | Messages | |
|---|---|---|
| 1 | `FindHeap`, `Hello` | It gets the heap's record, and greets the complete members. |
| 2 | `Freeze`, `Frozen` | Each notes its newest version in each shard, the *cut*, and refuses writes. Reads go on. |
| 3 | `Thaw` | It is sent when all have answered, or after 100 ms if each shard has one that has. Later answers do not count. A server that is not thawed in 200 ms gives up if an owner is connected, and the reader tries again. |
| 4 | `FindHeap` | The leader writes to etcd, to prove that it leads, and answers. A copy counts only if its shard's epoch is still the one that was frozen. |
| 5 | `Scan`, `ReleaseShard` | It reads eight shards at a time, from their second copies if it can. Until a container's pages have proved small, it asks ahead only for keys, and for one page of values at a time. A page has the objects up to the cut, wherever they now lie. |

So saving pauses for about a round trip, and the reader of a heap in use must be within 200 ms of the servers. A write copies the object that it replaces aside if that is no newer than the cut. A dropped container is kept whole, unless it was made after the cut.
Snapshots are not logged, repaired or moved. So each second the reader tells the leader which servers have its snapshot, and a move that can wait leaves it one of each shard's. A shard's two copies may differ in a write that was in flight, so the reader reads no object twice.

The reader writes a clone as an import does: as the owner of a heap with a reserved name, which `NameHeap` changes at the end.

If a server is late, the reader tries twice more before it makes do with one copy.

## Messages

| Request | Answer | Purpose |
|---|---|---|
| `Hello` | `Welcome` | Binds the connection to one server ID, heap and owner. Gives the datagram channels. |
| `Hello` with only the owner's token | `Acknowledged` | Makes the connection that owner's [lifeline](../../docs/internals/coordinator.md#ownership). |
| `Hello` with only a published heap's owner epoch | `Welcome` | The same as an owner's, for a reader. It may only read, mend and ping, and gets `kNoSpace` if the server has too many. |
| `Ping`, `UrgentPing` | `Acknowledged` | Tells a busy server from a dead one. The second does not wait for its disk. |
| `Write` | `Written` | Runs of many shards' streams, each with its epoch and watermark. |
| `AskCredit` | `CreditGrant` | Sets the space held back for the owner. |
| `ClaimCredit` | `Acknowledged` | Takes over credit that was bought from another member, or on a link that broke. |
| `Read` | `ReadResult` | One object of any size. |
| `Scan` | `ScanResult` | A page of one container in one shard, from a hash. It ends before a value over 1 MiB, unless it starts at that value's hash. |
| `Count` | `CountResult` | That container's objects in the shard. |
| `CallAgent` | `AgentResult` | Runs an agent over keys, or over a page of a scan. A call with keys may ask to be cut into pages too. |
| `Mend` | `Acknowledged` | Replaces an object that fails its checksum. |
| `ReadTail` | `ObjectPage` | What a new owner must level. |
| `SaveNotice` | `Acknowledged` | What the next owner need not wait for. `Welcome` hands it on. |
| `Pull` | `ObjectPage` | What a filling member copies from its source. |
| `PullNewer` | `ObjectPage` | The same, less [what it already has](catching-up.md#what-it-pulls). A source offers it in its first page, with the last shard epoch in which it saw a write saved. |
| `PullStretch` | `ObjectPage` | The part of that which one read needs. |
| `AskState`, `PullTail` | `CopyState`, `ObjectPage` | What a copy from a disk is [compared with](../../docs/internals/catching-up.md#from-a-disk), and the tail that it lacks. |
| `PullUnchecked` | `ObjectPage` | A `PullStretch` that such a copy answers too, to mend a corrupt object. It is asked again until it passes, or marks its page to say that it cannot. |
| `Freeze`; `Thaw`, `ReleaseShard` | `Frozen`; `Acknowledged` | Take and give up a [snapshot](../../docs/internals/protocol.md#snapshots), which `Scan` then reads on that connection, and a [tally](../../src/protocol/tally.hpp) counts. |

Any request may be repeated. Any may get a `Refusal` instead:

| Status | Cause | The owner then |
|---|---|---|
| Behind | The server lacks the owner's record, and is fetching it. Or it [would skip a write](../paired-replies.md) that the owner does not call saved. | retries, and reports the server after 250 ms |
| Stale | The server has a newer shard epoch. | takes the record that the server [hands over](../../docs/internals/protocol.md#saving) or fetches it, and resends |
| Not served | The server has no complete copy, and cannot pull what it lacks. | asks the other copy |
| Wrong server | The address now belongs to another server. | reports the old one |
| No space | The server is past its capacity, or [short of memory](../../docs/internals/server.md#memory). | reports that, and resends |
| Fenced | The heap has a newer owner, or was removed. | fails everything with `Fenced` |
| Denied, bad version, bad request | A wrong key, release or agent call. | treats a server that refuses its greeting as unreachable, and otherwise throws `AccessDenied` or `InvalidArgument` |
