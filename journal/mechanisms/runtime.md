# How the runtime works

These are the rules in detail and their reasons, as of release 0.7. [The manual](../../docs/internals/architecture.md) has the outline.

The pool stores one kind of thing: `(heap, container, key) → versioned bytes`, with a checksum that the
client makes and verifies. Keys hash to shards, and each shard lives on two servers.
The [data protocol](../../docs/internals/protocol.md), [memory server](../../docs/internals/server.md) and [coordinator](../../docs/internals/coordinator.md) have pages of their own. This one covers the library's runtime.
Its thresholds and intervals are named constants in the code, and the [journal](../README.md) has the measurements behind them.

## The interface to the core

The *core* keeps objects resident, fetches them and saves them. The sections below describe it. Containers, groups, the catalog and the
collector see only the public `ObjectSpace` with its *pins*, which are untyped guards, and these abstract classes, so another core can take its place.

| Header | Class | For |
|---|---|---|
| `space.hpp`, `headroom.hpp` | `Space` | One container: find, pin, change, erase, scan, save in order, and reserve |
| `open_heap.hpp` | `OpenHeap` | One heap: its containers, flushes, groups' saves, losses, and waits for the pool |
| `budget.hpp` | `Budget` | Local memory that is not in objects |
| `caller.hpp` | `Caller` | The running task or thread, and the pins and group that it has open |
| `catalog_hooks.hpp`, `caller.hpp` | `CatalogHooks`, `GroupHooks` | The seven calls that go the other way |

The public calls of a hit, `ObjectSpace::read`, `ObjectSpace::write` and the batches, go straight to the core's own classes.

## A hit

A guard is a count, or a writer bit, in the object's 16-byte header. Counting would make readers of a popular object fight over its cache line. So an object that is only read turns *biased*:
readers keep their hazard pointer as the pin, and the next writer looks through every thread's hazard pointers instead.

- Each thread or task lists its other pins in a table of its own, which only another thread needs to lock.
- A thread that writes under its own read guard leaves that guard a copy outside the index, which still keeps other writers out.
- A writer that waits holds off new readers, unless it has stopped running, or waits for a reader who has waited 100 ms for the pool.
- A thread that finds an object guarded backs off and remembers the key, so that its later batches make all visits to it together.

A batch finds its keys once, starts the fetches of the remote ones, and loads local ones into the cache ahead of their turn. It then waits once for all that it fetched.

## A miss

A request costs both sides about 5 µs whatever it carries, so a busy program gains by gathering reads, while an idle one should send at once. A *lane* is a set of links with one such policy.

| Lane | For | A read leaves |
|---|---|---|
| Kept, one for each [keeper](#partitions-and-pipelines) | Threads that their tasks keep busy, and a lone pipeline that the background thread relieves | When the request is full, the keeper is idle, or a short time that grows with the load has passed. These lanes [ask only the preferred copies](../read-requests.md) while those keep up. |
| Private, a few | Other threads that keep missing at the same time | At once |
| Common | Lone misses, scans, threads that share a core, and all reads of a server that has a queue | At once, unless threads share a core |

Other pipelines use no lane. Each borrows *direct links*, which no other thread touches, and gathers as a kept lane does. Whoever else wants the object of such an [own fetch](../own-fetches.md) takes its slot.
A read that is late or odd goes to the common lane, and so do new ones while its link rests. A value that is not worth keeping is read on the reply, and never becomes an entry.

Outside the common lane a heap has at most 128 sockets in lanes and 96 in direct links, and takes them only from the lowest quarter of the process's descriptors.

| Problem | Rule |
|---|---|
| A thread stops serving its lane | Others serve it. No miss needs a particular thread. |
| It stops inside a send or receive | Others avoid that lane. A waiter takes over the slot of its fetch, as a write would, and asks on another socket. |
| One copy's server is busier or much slower | Reads are *steered* to the other, gradually, and drift back afterwards. A heap whose misses share packets heeds only a queue, and leaves the rest to the coordinator. |
| Repeats could feed an [overload](../overload.md) | Only a small share of requests is repeated at once. The rest back off, and at last use the stream. |
| A path loses datagrams | Reads use the other copy, or the stream if both paths are bad. The request goes on being repeated, and its first reply brings datagrams back. `farheap status` and `FarheapBadPath` show it. |

### Absent keys

A container that this owner made answers "absent" by itself until one of its objects is evicted. If it has often done so, its evicted keys then go into a small Bloom filter.
That lasts until absent keys become rare among its misses, or about one key has been evicted for each 16 bytes of the budget.

### Neighbours

A thread hands out IDs in an order that puts about 16 small objects in a row into one shard. Large objects, an owner's first few thousand, and those of earlier releases have consecutive IDs instead.
Nothing records which order an object is in, so after a sample of its misses a thread is watched in both. A neighbour that it often goes on to use is fetched with each later miss, through a slot of its own.

An import hashes with a new seed, so its neighbours come in several requests at once. No guess takes a fetch that is reserved for its heap's real misses, or asks for an object whose free is being finished after a crash.

Each of a pipeline's threads has a server and a socket of its own, and gets the keys that its server holds. Nobody waits for its fetches: they take the slot, as a write does. A late or unusual read goes to the shared links.

## Partitions and pipelines

Moving state between cores' caches costs more than most accesses. So a runtime has a *partition* for each core, or fewer with a small budget. Each heap's shards are dealt to the partitions by their preferred server,
so that a partition's misses fill one request.

Busy threads show in a *roster* that they are running, and each works out from it which partitions it is the *keeper* of. It serves those in short *turns*.
Every part has its own locks, so any thread can do the work of a keeper that has stalled.

A [pipeline](../../docs/guides/pipelines.md) sends each visit to its key's keeper. That hashes all that have come, loads their buckets, loads their objects, and then runs them. With more keepers than preferred servers, each has one server, of either copy, and gets only keys that it holds. A keeper whose turns are long gives up some of its keys.
If a visit is not run in time, its sender takes it back. Each side must first take the visit's *receipt*, so it runs once. One that still cannot go on becomes a task, and makes the ordinary call.
A visit follows its key's previous one on the ring, and [the keeper keeps their order](../key-order.md).

## Eviction

Objects are appended to *segments*, and a large object has a block to itself. Segments wait in the FIFO queues of S3-FIFO: *probation* and *main*, with a third for `Access::kOnce`.
Each partition has its own queues, from one arena. A thread sweeps its own partition's oldest segment if that is about as old as any, so the queues act as one, and share almost nothing.

Most fetched objects are used once, so probation is only as long as its hits justify. An object that leaves it unused gets a *ghost* in the index, which counts such leavings.

| An arriving object | If |
|---|---|
| Enters the main queue | Its ghost's count is high enough. Larger objects need more, as do all while popularity stands still. |
| Is read where it arrived, and never stored | It is small, a pipeline only reads it, nobody else has asked for it, and probation is not paying. |
| Goes on probation | Otherwise |

A *sweep* drops a segment's cold clean objects, copies cold dirty ones to the [outbox](../../docs/internals/architecture.md#write-back), and sets the segment aside until they are saved. Then it moves the hot
ones to the main queue and frees the segment. Larger objects need more use to count as hot. An object that was fetched and not yet used gets a little longer, and one that a call is waiting for is never dropped.
A segment with long-held guards is reused around them. A value that grows gets some slack, so that most appends do not move it.

| When | What happens |
|---|---|
| The pool is slower than the writes | Writes that need new room are paced. A write to a fetched object is paid for at its thread's next miss, so local accesses never are. |
| One shard lags behind the others | Its dirty objects move to the main queue instead of the outbox, up to a quarter of the budget. So a stopped server holds up no other shard. |
| A sixteenth of the budget is waiting for the pool | Eviction stops, so that hot objects stay. Calls that need new room wait. |
| No ordinary room is left | Reads use room that is kept for them, and so do erasures. With saves pending, a read may then pass the budget by an eighth or 4 MiB, which serves a value of a third of that. |
| Guards pin everything for 3 s | The call throws `BudgetExceeded`. |

**Clearing.** Each entry bears its container's number. `clear` gives the container a new one, which makes every old entry
read as absent, and queues one [drop](data-protocol.md#dropping-a-container) for each shard. The old entries are swept in the background. Nothing later is sent until the drop is saved.
A small local container is instead erased whole. Groups apply their changes inside the container's `ChangeGate`, which `clear` closes and a count watches, so neither sees a part of one.

**Temporaries.** Background tasks empty those that have lost their last handle, for reuse. Behind a long backlog, making one waits briefly.
Those that own objects give them up first, since a flush waits for that.

## Write-back

Any thread copies a dirty object into its shard's queue in the *outbox*, where it lies until both servers have it. The object remembers the
batch that was open, and may be dropped once its own shard has saved that batch. Eviction, flushes and calls such as `make` each have a share of the outbox, so none can starve another.

| Step | Call |
|---|---|
| Reserve | `Outbox::has_room` |
| Save | `Outbox::save` copies entries out, and marks them clean |
| Order | `Outbox::save_first` and `Barrier::hold_erasure` |
| Is it saved? | `Outbox::is_saved` |
| Flush | `Barrier::flush`, with a `Flush` that says what to save |

A *barrier* saves everything that is dirty, for `flush()` or for the runtime itself. A bitmap marks where dirty objects are, so it costs what is dirty, and not what is local.
While the program fetches or makes objects, it is spread evenly over up to 0.7 s, so that it delays no query. A container also lists the keys that it dirties while they are few, so `size()` and loops usually need no barrier.

If the program does not flush, the runtime starts that barrier once it is cheap beside the other saving, the frees have waited long enough (a minute at most), their list grows large, or the pool refuses an allocation.
A program may still remove the pointer to an object that it has freed. So within 10 s of a `Ptr::free`, the first two only set the held erasures aside, and release those of the time before. Between heaps, `heap/foreign_objects.hpp` keeps the order of `make`, and `heap/foreign_pointers.hpp` that of `free`.

A few records, such as roots and headers, have [mirrors](../../docs/internals/heap-format.md#mirrors) in other shards. The outbox sends those with the record,
and a fetch that meets a loss falls back on them.

## Upkeep

Eviction, saving and sending are *upkeep*. A background thread that shared a core with a busy thread would delay its queries. So one rule, in `heap/upkeep.hpp`, says who does it.

| The program | Upkeep is done by |
|---|---|
| Leaves a core free, or has stopped taking turns | The runtime's one background thread |
| Has a keeper on every core | The keepers, in a bounded share of their time. The background thread naps, and does only what they cannot or neglect. |

### Pressure

*Pressure* measures how far each kind of upkeep is behind: how little room is free, how late a barrier is, and how full the outbox is. As it rises, idle threads help, then those that have just sent a miss, and at last writes that need new room are paced. A busy thread gives upkeep [a share of its time](../upkeep-share.md), and takes a late barrier before eviction.

### Streams

The event loop and each connection's sender are *roles*: locks that any thread may try, and none waits for. A turn takes one short step of one, and a role stays with the same thread while that keeps up.
Handshakes, large replies and `Background::call` always run on the background thread, and a loop's callback may run beside them.

A thread that stalls in a sender delays one connection. One that stalls in the loop delays all saving and reads over streams, but no hit, datagram or queued frame.

## Atomic groups

A [group](../../docs/guides/groups.md) pins its objects and changes private copies. To commit, it gathers any credit and room, installs the
copies, and puts them all into one batch before it lets go. So eviction and barriers never see a part of a group.
A later copy of the same object in that batch, grouped or not, replaces the earlier one.

Such a batch goes alone, in four steps that each wait for the last: a journal of its grouped copies, each shard's share of that, the batch
itself, and the journal's erasure. Meanwhile the next batch stays open. An owner that finds a whole journal
writes it again before its first read, which is safe because nothing newer can have been sent.

## Keeping to the budget

Under a cgroup, the runtime keeps reading the process's size and the limits, with what other processes, `tmpfs` files and (in v2) sockets hold under them. It gives memory back at once, and takes it only after it has stayed free.
[The budget](../../docs/reference/library.md#the-budget) has the rules that a program sees.

The buffers of a large object are charged once its size is known. In a scan, or when no datagram gets through, that is only after it has arrived.
The first touch of memory is slow, so while a large budget is filling, two more threads touch it ahead of need.
