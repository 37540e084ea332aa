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

A removed root is easy: nobody can name it again. Its copies are discarded from then on, and its resident entries
leave by eviction. `clear` has live handles, and other threads in mid-call.

| Option | Verdict |
|---|---|
| Bind the root to a new container | Constant time. But every handle would forward to its successor, and nothing says when the last call on the old one has ended. |
| Give the space a new index, so that old entries become orphans | Constant time. But a guard taken before could move its entry into the new generation. |
| Remove the resident entries, behind a gate | Chosen, and the only one built. It takes time for what is resident. |

Three races shaped it. A dirty entry may be written back after the drop, so the outbox discards copies until the
gate opens. A reply may arrive after its slot was passed, so a fetch that began before the gate opened is thrown
away. A guard's holder may be waiting at the gate, so guarded keys are erased one by one afterwards.

| 8 million keys | Resident | Key by key | Dropped |
|---|---|---|---|
| `remove_root` | 0.6 M | 9,550 ms | 1 ms |
| | 5.1 M | | 2 ms |
| `clear` | 0.6 M | 13,980 ms | 200 to 380 ms, in two runs |
| | 5.2 M | | 860 ms; 1,810 before entries were prefetched |

## What remains

- `clear` misses its target of 100 ms beyond roughly half a million resident entries, at 0.2 µs each at best.
- A map that is wholly resident is cleared key by key, so that it needs no pool. So is one whose values own objects.
- `remove_root` still flushes first, as its documentation promises.
