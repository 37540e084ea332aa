# What an ousted copy is good for

An ousted copy holds nearly all of a shard, and it served only as a repair's source. That left two ways in which a server that
was merely slow or paused counted as a dead one. Timings here are from a busy shared machine, and mean little.

## Reading while no member is complete

A server was judged slow, and its twin was killed 60 ms later. The shards that they shared had a filling member and an ousted
copy, which together held every saved write, but neither answered reads. Misses waited 3.4 s at 2 GiB, and would wait minutes at real size.

| Option | Verdict |
|---|---|
| Keep the slow server a member until its replacement is full | It sets the pace of every write for those minutes. |
| Replay the missed writes to the ousted copy | The time grows with the writes since it was ousted, so it has no bound either. |
| The owner reads both and merges | It needs links to former members, a merging scan, and agents that run in the owner. |
| The filling member pulls what a read needs, and then answers as usual | Chosen, and the only one built |

The last reuses the repair: a page of one stretch of hashes is merged by version, and tombstones and drops need no second set of rules. A
scan stops where the page did. The owner uses it only once every complete member has been out of reach for 250 ms.

Two checks of epochs were not in the first sketch. A complete member has proved that it knows its place, and a filling one has not: it
could have been ousted and admitted again unawares. So the owner first checks its shard epoch, and its source must be at exactly that one, since
a copy that was dropped and begun again looks empty. Without the owner's check, 3,000 seeds still passed. It rests on that argument alone.

In `SlowServer.StillSuppliesEveryKindOfRead*`, a repair takes minutes of simulated time. Each read is answered within its limit of 1 s, and the first
was not before. A count still pulls its container's whole share of the shard.

A chaos run with 2 GiB then met the case by itself: a slow verdict, and a kill 50 ms later. Its longest miss took 155 ms. But it threw `PoolFull` 2,597 times with 40% of the
limit unused, because the ousted copies counted as used beside their replacements. They now count as leaving. Doing that for every shard let a full-pool seed pass the limit by
81 KB: with no complete member, new writes look like progress of the repair. So such shards still count twice.

## A reattach beside a paused server

Server A is paused with a crashed owner's last write, which B never got. The new owner reads the older value from B. If A later
supplied a repair, the value would change with no write, so the reattach dropped A's copy. B's death was then `DataLost`.

The difficulty is that A has overwritten the older value. Once B is dead it exists nowhere, so no bookkeeping can save it.

| Option | Verdict |
|---|---|
| Wait for the repair | 4 to 11 minutes at real size |
| Use A only if its tail shows nothing extra, or fail just those keys | It still loses saved values, and a count or a list of keys would be wrong. |
| Write back whatever the new owner reads | It doubles the writes for the whole repair, and cannot pin what a scan found absent. |
| Tell B the keys before A gets the values | One more round trip in every save |
| Servers keep what an unsaved write replaced | Chosen, and the only one built |

[Replication](replication.md) had rejected that for a copy on every overwrite. But the store never writes in place, so keeping the old
version is only a later free. The tail entry points to it, and a dropped table waits in the same way.

**The cutoff.** The obvious one is the newest write that B has. It is wrong, because B may have refused a run and taken the next. The members'
watermark is safe, but only once the rewrite of all above it is saved. So the owner levels first, then has the leader record the cutoff, and then
levels again. If any member pulls from an ousted copy meanwhile, the shard's epoch changes and the leader refuses. The half second that an open waited for a short repair is gone.

**A must say that it has done it.** A server of an older release cannot, and nor can one that had no room. The leader drops such a copy, which is
what happened to all of them before. The record's layout has no room for the cutoff, so it travels as a second ousted entry that old nodes never use.

**A copy that a repair made.** It got the unsaved write without the value under it. That seemed a window of milliseconds, and the first version
only noted that it could not roll back. But with no owner, writes stay unsaved for good: 4 of 186 rollbacks in 3,000 seeds failed so, and one full-pool seed
in 4,500 lost a shard. A page now brings the older versions along.

| A copy still cannot roll back if | Why |
|---|---|
| The replaced values did not fit in its spare memory | Waiting for room could deadlock two servers, each keeping what the other has yet to save. |
| A repair brought it an unsaved drop, or over 256 KiB of replaced values in a page | They would not fit in a frame. |
| An unsaved drop arrived after newer objects, or after a write that it had refused | Undoing those needs a second table. |

**The cost.** A freed slot used to be reused by the next write, still in the cache. These are samples in the servers' write path, in 2 s of a half-size main job flat out.

| Variant | Samples | Million accesses a second | Samples for each |
|---|---|---|---|
| Before | 10,919 | 11.8 | 927 |
| As built | 13,435 | 13.1 | 1,027 |
| Fetch the old slot when it is freed, not when it is replaced | 15,190 | 13.1 | 1,160 |
| Do not fetch it at all | 16,016 | 11.2 | 1,426 |

Another pair of runs gave about 180 ns a record, or 4% of the servers' cores. Copying small values into the tail might cost less, and was not tried.

**Do the tests see it?** With objects not restored, five forced tests fail, and 2 of 3,000 seeds. With tables not restored, three and 2. With late
writes not kept, no seed failed, so that has a test of its own on the server.

## When the replacement dies too

The ousted copy then has most of the shard, but nobody alive knows which keys were written since. Any answer from it could be stale, so
that stays `DataLost`. It is the death of both members.
