# Atomic groups: one batch behind a journal

## The problem

Transfers between two accounts, even under both write guards, left the total wrong after four kills of five.
Eviction and barriers copy one object at a time, and shards are saved at their own pace. A group had to survive
whole or not at all, with no wait for the network, and three promises made the usual logs awkward:

- An object never comes back older than a version that was evicted or fetched.
- A local access never waits for the network, so nobody may hold an object through a miss of another.
- A program that uses no group must pay nothing, and an entry's header has no bit left.

## Where atomicity lives

Only the last was built. The others were turned down on paper.

| Option | Verdict |
|---|---|
| An undo log | A group's object can be evicted and fetched before the group is complete. Undoing it then makes it older. |
| A redo log, with objects saved as usual | A later plain write to a logged object may be saved, and the redo overwrites it. Each plain write would have to look for a log record, or each object carry a version. |
| Redo only where the stored value matches the old one | A refund that restores the old balance looks like a transfer that never arrived. |
| A transaction on the servers | Shards have different servers, so it needs two-phase commit, in repair and levelling too, and a new protocol. |
| Mark entries, and snapshot them all now and then | The fastest in the steady state. But it needs two bits in each header, copy-on-write in the pass, and a snapshot as large as the budget, in a pool that may be full. One long guard would stop all eviction. |
| Copy a group out as it ends, and make the *batch* atomic | Chosen. |

The outbox already sends numbered batches in order. A group reads the open number once, with all of its objects
locked, so it lies in one batch, and no earlier than anything that it read. That batch is journaled, sent, and its
journal erased, with nothing else in flight. Nothing in the pool can be newer than a whole journal, so recovery just
writes it again, and may itself crash at any point. The evictor and the barrier know nothing of groups.

The one leak was a plain write that follows a group *in the same batch*: it would be saved beside the journal and then
be overwritten by it. So any copy of an object replaces its grouped copy of that batch. The same table lets a thousand
transfers between two accounts take the room of one, which is what lets groups go on while the pool is paused.

The price is that a heap that uses groups saves one batch in three round trips, and nothing of a batch is saved while
one shard is stuck. Journaling all of a batch would let them overlap, but would send all eviction twice.

## What the body sees

| Option | Verdict |
|---|---|
| Ordinary guards inside a scope, changing objects in place | The nicest to write. But an exception needs an undo, and putting back a larger value needs room and credit, which is just what `PoolFull` says there is none of. Vectors, lists, caches and owners keep local state that no undo reaches. |
| A handle with private copies | Chosen. Everything that can fail comes before the first change. A plain write in the body throws, so the mistake is not silent. |

Holding locks through a miss would make readers of a local object wait for the network, and taking them in any order
would deadlock. Validating only at the end would let a body act on a mix of states. So a group lets go before each wait,
and afterwards compares what it had read, byte for byte. That is quadratic in the misses, and a long audit would never
end beside short transfers, so one group at a time may keep its locks.

## Lists

A record and its entry in a `ListMap` could be split by a crash, and that is the pair that the porting guide recommends. A list's head alone says what it holds, so a group writes the head, and a new chunk if the tail is full. Both go in one journal, which needs no checkpoint mark. Plain reads of a list in a body now go through the group, or they would miss its appends. `erase` is left out: a long list's chunks do not fit in a group, and freeing them afterwards needs the mark, which waits for the pool. The simulator's mix is `indexed-records`.

## A full pool

Prepaying the journal would fail same-size overwrites and frees in a full pool, which must work. It is unpaid, and
a batch closes at 4 MiB of grouped copies, so that it fits the eighth of a server that even the smallest pool keeps free.

## Frees

A free cannot both go with its group and wait for a barrier, as a plain free does. At first it went with the group, so a
pointer dangled if a plain write had removed it and the crash lost that write.

| Option | Verdict |
|---|---|
| Flush before a group that frees | Both promises hold, but a local access waits for the network, and for everything that is dirty. |
| See whether the group itself removes the pointer | A plain write may have removed a second one. |
| Always wait for a barrier | A program that uses only groups would leak at each crash, where it had not. |
| Wait only if a plain write may be unsaved | Chosen. |

The heap has one flag for that, which a write sets when it dirties an object, and a finished barrier clears. Pops, a cache's waiting
puts and a guard around the group dirty nothing at first, so they count too. A free that waits leaves a note with its group, and
[a pass](collecting.md) frees the object after a crash unless a pointer has come back. Notes are erased one round trip after their objects,
or a crash between the two would leak.

A group that makes one object and frees another took 1.6 to 1.8 µs, and 3.3 to 3.8 with a plain write before each (three runs each, on an
overloaded machine).

## Checks

A model pool crashes after every step of the outbox, with any prefix of each shard's stream, and again during recovery.
With `no-journal` planted, groups end as ordinary dirty objects, and each episode of `lose-leading-copy` showed
hundreds of torn values and over a hundred dangling pointers. With the journal it showed none.

## Speed

The goal was half the rate of the same transfers under two guards. [The guide](figures/calls.md#groups) has the figures: it is met
on one thread over a million accounts, nearly met on four, and missed by half where everything is in the CPU's cache.
Groups win where accounts are remote. The likely reason is that a guard holds a hot account through the other's miss.

The first version, 06ef925, stalled in each shard's table: on the table, on a slot, and on each record that it probed.
Slots now carry a tag, the newest table lies in the lane, tables start at their last size, both objects' slots are
prefetched, a group's pin takes the short path of a plain write, and a batch of groups stays open for 8 ms, not 1. These were timed only
together, on a busy machine, with turns of 0.25 s, in millions of transfers a second:

| Accounts | Before | After |
|---|---|---|
| 1,024 | 1.15 | 1.35 |
| A million | 0.72 | 0.81 |
| The same, chosen evenly | 0.58 | 0.52 |
| A million, four threads | 1.29 | 1.47 |
| The same, chosen evenly | 0.97 | 1.05 |

That is about a tenth, and no more than runs differ by. The guess that one stall dominated was wrong. What is left is
spread over twenty functions: three copies of each value, five more atomic instructions, and the list of members. Only marking entries
in place of copying them would reach half of a transfer that is two cache hits.
