# Dropping a container

Timings are single runs on a shared virtual machine that was also compiling.

## The problem

`clear` and `remove_root` scanned the keys and erased each. Every erasure took a resident entry, two records and two
tombstones. For a map of 8 million 64 B entries that was 14 s and 9.6 s, and `remove_root` held the lock on all roots.

## On the wire

| Option | Verdict |
|---|---|
| A new request, outside the stream | It needs its own rules for resends, for a crash with one copy told, and for a repair that copies from an ousted server. |
| A new kind of record | The same rules as a tombstone, written a second time in tails, pulls and levelling. |
| An erasure in a reserved container | Chosen. None of those changed, except that levelling skips what a drop covers. |

The first idea was that a drop erases whatever is older than its own version. That loses flushed data. A new
owner rewrites the drop with a new version, along with the later writes in the tail, and can crash between the two.
So the key carries the version that it reaches up to, and a rewrite keeps that.

A table usually holds nothing newer, and goes whole. A copy that was ousted, missed the drop and was admitted again
holds both, and learns of the drop from its repair. It sweeps. Hiding old objects from readers meanwhile would put a
test on every read, so the drop simply does not count until the sweep is over.

One write in 60 of the simulator is a drop. 2,500 new seeds, with 75,537 faults and 3 million reads, found nothing.

## In the owner

A removed root is easy: nobody can name it again. `clear` has live handles, and other threads in mid-call.

| Option | Verdict |
|---|---|
| Bind the root to a new container | Not built. Every handle would forward to its successor, and nothing says when the last call on the old one has ended. |
| Remove the resident entries, behind a gate | Built first, and in 008a7a5. It took 0.1 to 0.2 µs for each resident entry, and misses waited at the gate. |
| Give the space a new index, so that old entries turn stale | Chosen, the second time. |

The third was first turned down, because a guard taken before the call could carry its entry into the new generation, and
because guards are private to their threads, so `clear` cannot find them to wait. Both worries assumed that the two
generations know nothing of each other. But a key hashes as before, so a writer meets the stale entry in its own slot.
It must lock and remove that first, and so guards still exclude each other. A reader that meets one knows that the key
is absent, and waits for nobody. An entry that moves keeps its index. The hit path already compared the index, so it costs nothing more.

The call also stopped waiting for the pool. An emptied container is wholly resident, so it asks the pool nothing until
an object has left, and the outbox sends nothing later until the drop is saved. So a large map that is wholly resident
is dropped too, where it had been erased key by key. The price is a round trip in which the heap saves nothing else, as after a `make`.

Four things had to follow the index.

| What | How |
|---|---|
| A reply that was on its way | It is thrown away if its fetch began before the drop. Comparing indexes is not enough, since they are reused. |
| The count of resident objects | Each counter bears the index that it counts for. A baseline taken at the drop would race with a guard's erasure. |
| "What is not local is saved" | While a drop is unsaved, every key counts as local. Otherwise an agent would read the old objects. |
| The sweep | It looks at every resident entry, so it takes 2% of the background thread if it will free little, and a third otherwise. It passes over guarded entries and comes back. |

| | Resident | Key by key | Behind a gate | A new index |
|---|---|---|---|---|
| `remove_root`, 8 million keys | 0.6 M | 9,550 ms | 1 ms | |
| `clear`, 8 million keys | 0.6 M | 13,980 ms | 200 to 380 ms | |
| | 5.2 M | | 860 ms | |
| `clear` in `small-calls`, 10 million keys | What a cap of 512 MiB holds | | 820 and 980 ms, on an idle machine | 0.02 ms |

## What remains

- A map whose values own objects is cleared key by key, and so are a `Cache` and an `OrderedMap`.
- A flush right after `clear` still passes over the stale entries that were dirty, though it sends none.
- `remove_root` still flushes first, as its documentation promises.
