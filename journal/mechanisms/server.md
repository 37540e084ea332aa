# How the memory server works

These are the rules in detail and their reasons, as of release 0.7. [The manual](../../docs/internals/server.md) has the outline.

A server holds copies of shards in RAM, and answers reads, writes, scans and agent calls. A program's thread is waiting behind every read, so all other work
goes in short steps between reads. [The data protocol](../../docs/internals/protocol.md) has the rules of replication. See also the server's [settings](../../docs/operating/cli.md#nodes),
[metrics](../../docs/operating/metrics.md) and [measurements](../figures/pool.md#servers).

| Folder in `src/server/` | Job |
|---|---|
| `store/` | Objects, their index and their memory |
| `replica/` | Epochs, tails, credit, requests and repair. It has no I/O, so the simulator runs it. |
| `disk/` | The [log, checkpoints and loading](../../docs/internals/server.md#disks), over an interface that the simulator implements too |
| `plugins/` | The processes that run plug-ins |
| `net/` | Workers, sockets, the link to the coordinators, and metrics |

## Workers

There is no dispatcher. Each worker has its own listener, connections and UDP port, and can read any object without a lock. An owner gets a channel to every worker, and starts with the one that
has the fewest owners. If the server may use exactly as many CPUs as it has workers, each is pinned to one. Heartbeats come from a thread of their own, which yields the core between slices of about 8 µs.

| Priority | Work | How it gives way |
|---|---|---|
| 1 | Datagram reads | If they keep coming, other work gets a share of the core in short turns. |
| 2 | Writes | It looks for reads between steps of a few microseconds. |
| 3 | Scans, agents, scrubbing, compaction, freeing dropped containers | One slice between looks. An agent's slice is at least one object. |
| 4 | Repair | A page whenever the streams are idle. It slows on a busy worker, but never stops. |

A worker that has not looked at its socket lately has a queue, or has lost its core, so an idle worker answers there in its place.
A worker polls for some milliseconds after a read, and then sleeps. If other threads take a quarter of its core, or take it more than once for every eight reads, it sleeps as soon as it is idle.

## Writes

An overwrite copies the old value into its shard's tail, which keeps it [until the write is saved](../../docs/internals/protocol.md#taking-back-unsaved-writes). The old slot serves
another write as soon as no worker can be reading it. A server with one worker overwrites a value of the same size in place.
A value over about 2 KiB stays where it is instead, as does any that is erased, or replaced by a repair or while memory is short.

## Scrubbing

An object that nobody reads could rot unseen, and one death would then lose it. So each worker checks the checksums of its share of the complete copies, and has
what is [corrupt](../../docs/internals/protocol.md#corruption) mended from the other copy. It checks 4 MiB of footprint a second, so a pass takes about 4 minutes for each GiB that the worker has.
Passes start at least a minute apart. A disk's files are checked only when they are loaded.

## Overload

A client is *light* while it takes under half of an equal share of a worker. Its reads go ahead of the others'. When the queue is full, the oldest request is dropped, and its client asks again.
Each reply carries three signals:

| Signal | Meaning |
|---|---|
| Window | How many requests the client may have in flight. Once there is a queue, active clients share one window. |
| Load | The length of the queue. Clients [steer](../../docs/internals/architecture.md#a-miss) by it. |
| Busy | The share of its time that the worker has lately worked. Clients steer by it before a queue forms. |

## Memory

The margin holds the rest. Space that any of it gives up serves objects of any size.

| What | Size | When memory is short |
|---|---|---|
| Frames that are arriving | Up to 65 MiB each. Room for one of that size is always kept. | The connection is not read until its frame fits, so its sender slows down. |
| Replies | Under 64 KiB for an object of any size, which is sent from where it lies | Stream reads are refused, and the owner asks again. Datagram reads go on. |
| Scans, repair pages and agent calls | 640 KiB for a page. For `read_part`, the part. For a plug-in, its largest value (twice if there is room) and twice its result. For a query, what its plan could take of one object, up to 24 MiB, and four times its result. | The same. A query leaves the object to the owner. |
| Tails and tombstones | A key and 40 B for each write until it is saved. A key twice and 88 B for each erase, until no repair needs it. | Writes to a shard with over 64 KiB of them wait. The next watermark may need the run after those that every member has seen, so the tail does not stop that one. Erasures wait sooner: tombstones that are kept for a repair take at most half of what the server could still sell. |
| What unsaved writes replaced | A part of the margin, and what the allowance has left. While no owner is connected, all of it counts as used, but past the allowance the part in the margin shows as credit. Once an owner has been silent for a second, all beyond the margin does. | An overwrite is [held](../../docs/internals/protocol.md#taking-back-unsaved-writes) and sent twice. The old value is then freed. |
| Old values for [clones and exports](../../docs/operating/clones.md#room) | Up to three quarters of the unused capacity, and none of the margin | The copy fails. |
| Connections and heaps | 96 KiB for a connection, 50 KiB for a heap of 64 shards and its owner's connection even while it is closed, and 3 KiB for each of the last 1,000 that were destroyed | New ones wait. |
| Part-filled and spare pages | Up to 7 MiB a worker, and whatever was in use in the last few seconds | Spare ones go back to the kernel at once. |

Whatever lasts and outgrows the margin counts as used capacity, as `farheap_server_overhead_bytes` shows, so
programs get `PoolFull` in time. A peer that holds a buffer while others wait for one, and moves no byte for a
second, loses its connection.

**Growth.** The first touch of a huge page can stop a core for over 5 ms on a virtual machine. So who
touches fresh memory depends on who would wait:

| Who | When | In |
|---|---|---|
| The server, before it joins | With `--preallocate` | Huge pages |
| A thread of its own, up to 32 MiB ahead | It has a CPU beyond the workers', or that of a sleeping worker with no readers | Huge pages |
| A worker with under about 1,000 requests a second | Spare memory runs out | Huge pages |
| Any other worker, between looks for reads | Spare memory runs out | One 4 KiB page at a time |

A cache miss in small pages costs about 0.2 µs more. To avoid them, give a server one CPU more than it
has workers, or use `--preallocate`.

**Shrinking.** Spare memory that has not been needed for 2 to 4 s goes back to the operating system,
down to `--preallocate`. Workers empty blocks of 2 MiB by moving their objects. A block that holds a
whole page of a value over 62 KiB stays, so a store of such values may not shrink much.

## Disks

With a `data_dir`, a server logs all that a pause would keep, and loads it when it starts. Nothing else reads the disk. [Restarts](restarts.md) says how the pool takes it back,
[Operations](../../docs/operating/operations.md#disks) how to set it up, and [the disk format](../../docs/internals/disk-format.md) what the files hold.

**Nothing reports state that is not synced.** Every message to a coordinator, and every reply but the result of a read, a scan, a count, an agent call or a freeze, an owner's refused read, and [a sign of life](../slow-disks.md), waits for all that was logged
before it. All workers share one log. One batch is written and synced while the next gathers, so a reply waits for one or two syncs. Files bypass the page cache.

A *checkpoint* of a copy lets the log be cut. Workers write it a few dozen objects at a time, while the copy serves.

Checkpoints go oldest first, and faster as the log grows beside the stored data. Writes wait for them if they fall far behind. What they hold beyond the footprint counts as log, so the files shrink after the data does.
Old segments are deleted gradually. A restart loads with a thread for each worker, and listens only once it has finished.

| The disk | The server |
|---|---|
| Is 32 MiB behind | Refuses writes, which owners send again |
| Is full, hangs, or lacks a descriptor for a new segment | Answers only reads, on the connections that it has, and so is replaced as a paused one is. It tries a full disk again every 250 ms, and frees no room there by itself. |
| Fails a write or a sync of the log | The same, and it never tries again. Asked to stop, it first [hands its shards over](restarts.md#a-failed-disk). |
| Fails a checkpoint | Keeps the log, and tries again after a second |
| Has a torn end, or [damage](../../docs/internals/disk-format.md#damage) | Drops that end, or the copies that the damage touches |
| Cannot read a checkpoint | Starts without that copy, and keeps its files for the next start |
| Is not initialised, is in use, has a later format, or cannot read the log | Does not start |

Reads wait while their worker copies a value into the log, unless another worker is idle. That matters only for values of megabytes.

For tests, a folder `faults` in the `data_dir` makes a starting server note there how much of each file is synced. A file in it named `full`, `failing-sync`, `slow` or `stuck` then causes that fault.

The format leaves room for a copy that is on disk alone. Each entry can be read by itself, and a checkpoint is in hash order, so an index of its entries' first hashes would find an object in one read.

Spent files are freed in steps, and a client keeps half a second of its misses free, up to a quarter of its budget, so that a stalled sync delays no query.
