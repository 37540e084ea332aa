# Write-back, barriers and crash order

## The problem

At the main job's goal, 600,000 objects a second go to two servers, and a flush of everything dirty must
end within a second while writers carry on. A crash at any instant must leave no dangling pointer.

## Knowing that an object is saved

The obvious way marks an object in flight, and finds it again when the acknowledgement comes: one more
lookup and two more cache misses an object, and objects move meanwhile. Instead each object stores the
32-bit number of its last batch, and batches retire in order. An acknowledgement is one increment.

The price is that one slow shard holds back the retirement of later batches. In a failover that lasts until
the member is replaced, and the set-aside sixteenth of the budget absorbs it. Only this design was built.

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
