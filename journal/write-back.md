# Write-back, barriers and crash order

## The problem

At the main job's goal, 600,000 objects a second go to two servers, and a flush of everything dirty must
end within a second while writers carry on. A crash at any instant must leave no dangling pointer.

## Knowing that an object is saved

The obvious way marks an object in flight, and finds it again when the acknowledgement comes: one more
lookup and two more cache misses an object, and objects move meanwhile. Instead each object stores the
32-bit number of its last batch, and batches retire in order. An acknowledgement is one increment.

At first a heap had one sequence of numbers, so one slow shard held back every later batch. Now the numbers are still
the heap's, which keeps the rules of order simple, but each shard has its own "saved up to".

## Finding what is dirty

A list costs a pointer an object and breaks when objects move. Scanning headers costs time in proportion to
the budget. A bitmap costs 0.8% of memory, and its addresses can be prefetched ahead of the copy.

## Order

`make` copies its object into a batch's *first* part, and ordinary parts wait for all earlier first parts.
`free` is held until a barrier that began after it. A review of the finished code found that this was not
yet enough; each of these now has a test in `tests/api/ordering_test.cpp` or is closed by construction:

- A container that saved a dirty chunk "first" let an ordinary write, holding a new pointer, travel beside
  that pointer's creation.
- A put that cancelled a held erasure, during a flush, left neither saved.
- `size()` could miss a write, because the container's "unsaved" flag was set before the object's dirty bit.

Freeing a dirty object saves it first. That looks wasteful, but until the erasure goes out, a crash brings
the object back, and it must not come back older than the last barrier.

## Who does the work

One background thread seals, encrypts and sends. It costs about 0.75 µs an object for two copies, half of
it in the kernel, so it is close to full at 6–7 M accesses/s, and flushes then approach their one second.

The first design let every thread that was short of room evict a whole segment. Flat out it did 6.9 M/s, but
at 5 M/s the p99 was 1–3 ms. Three guesses were wrong: scheduler time slices, the hedge budget, and page
faults on batch buffers. Timestamped samples settled it. In each stall, all seven query threads were
spinning on the outbox's lock, where a crowd does less than one thread alone and starves the background
thread, which makes the shortage worse.

| Half-size main job, 2 s runs | p99 at 5 M/s | p99 at 6 M/s | Flat out |
|---|---|---|---|
| Everyone helps, in slices of 48 objects | 213–1,707 µs | 1,750–4,350 µs | 6.1–7.8 M/s |
| One helper at a time, and `spawn` polls | 152–287 µs | 192–715 µs, once 27 ms | 6.6–9.7 M/s |

Giving eviction strict priority on the background thread (64 slices a turn against 8) did not help the tail,
and pushed flushes from about 0.6 s to 1.1–1.7 s.

## Sharing the sender's work

The background thread was the limit twice over: a flush passed its second at 8 M/s, and bulk writes stopped near
1 GB/s with the writers idle.

**Copying for a flush.** Idle threads now do it once a flush is 200 ms old. That took a flush from 430 to 310 ms
at 7 M/s, and made no clear difference at 9 M/s, where few threads are idle.

**Sealing and sending.** A second background thread would need a core that the program may not have, and a lock
around the replicator. Forwarding from one server to the other would halve the bytes, but changes the protocol and
its failure cases. Neither was built. Instead the background thread still makes a batch's frames, and then offers
each connection's cipher and system call to threads that are waiting for room. It waits for them before it goes on,
so no other state is shared. Overwriting 600 MiB under a budget of 128 MiB, on seven servers, in GB/s, as the median
of three alternating runs:

| Value | 256 B | 4 KiB | 64 KiB |
|---|---|---|---|
| One writer, alone and shared | 0.60, 0.60 | 1.05, 1.71 | 1.28, 1.64 |
| Four writers | 0.76, 0.85 | 1.06, 1.75 | 1.28, 1.79 |

The guess was that `dirty-storm` and `churn` would gain as much. They gained 1 to 6%, because their threads have
little idle time to give. In the main job a piece would hold up a thread's replies for 20 µs, so help comes only
when the outbox is nearly full. A caller of `flush()` never helps: it often shares the background thread's core.

## Making and freeing on many threads

`make` and `free` went through the outbox's and the barrier's locks, so eight threads did fewer a second
than one. Small first copies now gather in a 4 KiB stage for each thread, and held erasures in lanes. A
stage may be used only after its batch has taken one copy from the same container in the usual way, so
the rules of order needed no change, and a batch with nothing staged is sealed without their locks. A
whole batch for each thread was the first idea, but each would hold a 288 KiB buffer for a few records.

In a loop over 400,000 objects of 256 B that was not kept, on a busy machine, eight threads went from
0.8–1.3 to 1.3–3.0 million makes a second, and from 1.2–1.7 to 3.1–4.3 million frees. They then spend
over half their time waiting for the one sending thread. In `farheap-bench features`, whose servers
start with untouched memory, a free fell from 4.8 to 2.5 µs, but a make only from 5.8 to 5.3.

## A lane for each shard

The outbox had one lock, and one buffer that the background thread copied again to sort it by shard. At 9 M
accesses a second the background core spent about 100 ns an access and was full.

| Option | For | Against |
|---|---|---|
| A batch for each thread | No shared line | Two threads' copies of one key can change places, and the sort stays |
| A lane for each group of shards | Fewer, longer runs | Servers are paired at random, so one slow server is in nearly every group |
| **A lane for each shard** (c5c927f) | A key's order is its lane's. Records lie as they are sent. | A lock for each object |

A lane writes into pooled pages of 8 KiB, and a record may cross from one to the next, so none is part empty. A copier
prefetches the lanes of its 32 objects, then their ends while it makes the checksums, and only then locks. Lanes
made the stages for `make` needless, and those went.

The guess was that this would cut the cost of an object by a third. It did not. Half-size main job, flat out, one
profile each on a machine that was busy with builds, in ns an access on the background core:

| | Kernel | Cipher | Copies | Outbox and session | Eviction | All |
|---|---|---|---|---|---|---|
| One batch, sorted | 35 | 9 | 10 | 23 | 19 | 113 |
| Lanes | 32 | 12 | 9 | 20 | 21 | 114 |

At 0.13 write-backs an access, an object costs some 700 ns there without eviction, against a goal of 300. The profile is flat:
nothing but the cipher and `memmove` has 4%. Batches of a sixth or a third of the allowance, in place of a twelfth,
gained nothing either. A value is still copied three times for each server on its way through OpenSSL. What lanes
bought is that any number of threads can copy, and that shards retire alone.

## A stalled shard

A line for each frame, each answer and each half millisecond showed two kinds of stall. In one, the background thread's turns
grow to 1 or 2 ms because it is sending. In the other, a single server says nothing for 5 to 30 ms, the outbox fills with its
quarter of the writes, and the background thread idles. Retiring each shard alone does not cure that: every segment has objects of
every shard, and the outbox's room is shared.

So a shard that is 3 ms behind most of the others counts as stalled, and eviction moves its dirty objects to the main queue
instead of copying them out. The measure is relative because any fixed age would be true of every batch on a distant
pool. The moves are limited to a quarter of the budget in 10 s, or a server that is always slow would fill memory with cold objects and never pace
anyone. With one of eight servers stopped and a budget of 64 MiB, a rewrite of 85 MB used to end in `Unavailable`, and now finishes.

## Paying for the second copy once

A prototype (e755497) sent batches of 282 B records over bare loopback sockets with the real cipher, to eight servers that checked each
byte and stored nothing. It switched among the ways every 200 batches. Medians of seven rounds, in ns a record, for batches of 246, 493 and 987 KiB:

| | Client | Copy that is read | Second copy |
|---|---|---|---|
| Seal for each server | 186, 246, 229 | 124, 102, 90 | 130, 103, 103 |
| Seal once, under a key that both have | 168, 193, 170 | 123, 112, 97 | 127, 106, 109 |
| Send to the second copy, which forwards | 112, 128, 95 | 280, 166, 111 | 374, 256, 205 |

Sealing once saves 20 to 60 ns, or under 1% of an access in the main job, and needs a key for each heap and a record layer outside TLS.

Forwarding saves the client 75 to 135 ns, about 2% of an access. It costs the pool 120 to 400 more, and some of that falls on the
servers that answer reads, because pairs are mixed and each now gets four small frames for one large. It also adds a hop to every save, and a link whose
failure the client cannot see. Neither was kept. Forwarding would win where the client's network card is the limit, which was not measured.

The first row is also the floor of today's design: about 200 ns, before the checksum and the copy out of the cache.

## A flush on several cores

The pass was one cursor under one lock. It is now eight stripes of memory, each with its own, so "has the pass yet to reach this
entry" is still one comparison. Large blocks form a ninth, which only the background thread takes.

With a budget of 2 GiB and about half a million dirty objects a second, a profile put finding, checksumming and copying at about 240 ns an
object, of which the bitmap was 20. That part divides among the helpers. Sending does only when threads are idle, and the 2 million dirty objects expected at 8 GiB
would keep one core sending for most of the second.

## What a free and a count cost

Both used to run a whole barrier: a free within 200 ms, and `size()` at once.

A count needs only its own container. Each container lists the keys that it dirties, up to 128 KiB, and a count saves those. Past that
it makes the pass, which reads other containers' headers and saves nothing of theirs. A container with a held erasure still needs the whole barrier.

A free does need one, since any dirty object may hold the write that unlinked it.

| Option | Why not |
|---|---|
| Wait for eviction to clean what was dirty | A hot object never cools |
| Save only containers whose types hold pointers | A program may store an ID as a number |
| **Start the barrier only when it is cheap beside the other write-backs** | Chosen |

It starts once six times the dirty bytes have been written back since the last. Two limits can make it cost more than that sixth. It also starts when the list of held
erasures takes a thirty-second of the budget, which is 350,000 frees in 512 MiB. And a program that writes back little else still gets its space back, after a second for each dirty MiB
and within a minute.
