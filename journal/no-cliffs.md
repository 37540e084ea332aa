# Three cliffs: a smaller cache, idle containers, and many queries at once

Each was found by a small program that does one ordinary thing at an unusual size. The times are from Clang `-O1`,
three servers on loopback and a busy 32-core machine, with one run of each, so trust only the large ratios. The
tests count work and do not time it.

## One store on a cache

A cache of 1.5 million remote entries was given half of its capacity, with a budget of 32 MiB and a timeout of 3 s.
Another thread flushed every 20 ms.

| | Entries fetched during one put | Longest put | Longest flush |
|---|---|---|---|
| Before | 750,047 | 6.0 s | `Unavailable` after 3 s |
| After | 675 | 35 ms | 64 ms |

`drop_until_room_for` went on until the cache was within its capacity. A flush applies the waiting puts, so it stalled too.

| Option | Verdict |
|---|---|
| Count drops as progress, so that nobody times out | Not built. The put still takes seconds. |
| Drop the excess in the background | Not built. It needs a task that a close, a handover and a removal must each stop. |
| A store makes its own room, and judges 32 more records | Chosen. The last of them is dropped even if it is in use, or a cache that is all hot would never shrink. |

The cost is that the excess stays until stores come: about 23,000 of them here. One put may apply 16 waiting
ones, each with its 32. The same rule now spreads the excess that a recount finds after a crash.

Reading the loop showed a second case. An erased entry leaves its record in the line, and stores sweep those only once they
outnumber the entries. With the oldest 20,000 of 60,000 erased and the cache filled again, one put judged 20,001 records.
A store now stops after 4,096 dead records, and one more for each 8 bytes of its own, and passes the capacity by its own
size. The records that it has freed took at least that much of the pool. In the test the cache is over by four entries at
most, and exact again after five stores. The other way, to drop the new entry, would make a put vanish.

`clear`, `erase_expired`, and `size` after a crash still visit every entry, which is their job.

## Idle containers

Each container is a vector of one element, flushed, with no handle. Times are in ms, and are medians for calls that can be repeated.

| Containers | 10 | 10,000 | 100,000 |
|---|---|---|---|
| A flush of one key, before | 0.10 | 17 | 191 |
| after | 0.08 | 0.07 | 0.10 |
| `remove_root`, before | 1.4 | 20 | 213 |
| after | 0.7 | 0.5 | 0.7 |
| Making one more container, before | 0.17 | 0.18 | 0.19 |
| `Heap::open`, before | 80 | 72 | 46 |
| `stats()`, before and after | 0.01 | 22, 11 | 144, 147 |
| `close()`, before and after | 44, 12 | 137, 65 | 927, 732 |
| `farheap heap export`, unchanged | 70 | 13,150 | Not run |

A barrier copied and sorted the table of containers three times, and ran every attachment's `before_flush`. The background
did one such walk five times a second while erasures were held.

Now a barrier visits only the *active* containers: those with an unsaved write, or whose attachment is awake. An attachment is
awake unless it says otherwise, so a program's own, which cannot say so, is run as before. The library's rest as
`before_flush` begins, and are woken in few places: a checkpoint's mark, a cache's waiting put or use, a sequence's main lock
or pending undo, and a frame's drop. A missed wake would lose a flushed write. So a sequence wakes whenever the lock is
taken, without asking what for, and also looks at its own state once it has published.

The first idea was to swap out a list of changed containers as the barrier begins. That is wrong. The owners' marks run first,
and count on every pop that has ended by then being published in the same barrier. A queue that wakes between the swap and the marks
would be passed by. So the set is ordered by ID, and the barrier asks it for the next member at each step.

A review found one hole. The heap forgets idle containers, and a barrier may still hold one that has since been opened anew under the
same ID. Taking the old one off the set took the new one off for good, since its flag stayed set. A forgotten container now loses its flag,
and one without a flag removes nothing. This was found by reading, and shown only on the set itself.

What is left:

- `stats()` returns a row for each container, and `close()` ends each. Both take a few µs for each.
- An export asks each shard for each container, so a tiny one costs 1.3 ms. A server could name the next container that the shard has, but
  that needs a new data message, and a way round it for 0.6 servers.
- The state of an open container lies outside the budget. Its cause is another: an attachment is never ended while its heap is open.

## Many queries at once

32 threads each ran one query on a frame of a million rows with 200,000 keys, on four cores with a budget of 256 MiB. The nth query
gets 1/(2n(n+1)) of the budget, so most had 256 KiB and one thread.

| Query | CPU in turn | CPU at once, before | after | Wall, before | after | Sent, before | after |
|---|---|---|---|---|---|---|---|
| Group-by | 4.8 s | 15.9 s | 5.2 s | 9.0 s | 3.1 s | 1,793 MB | 1 MB |
| Sort | 5.9 s | 16.4 s | 6.8 s | 6.0 s | 3.4 s | 2,231 MB | 2 MB |
| Join | 3.4 s | 20.4 s | 4.8 s | 7.0 s | 1.7 s | 5,393 MB | 3 MB |

| Option | Verdict |
|---|---|
| Wait for memory as any query starts | Not built. An open Arrow stream, or a `for_each_batch` whose callback runs a query, holds its share for as long as the program likes. |
| Let two sorts, joins or group-bys run at a time | Not built. A group-by with ten groups needs no memory, and a small sort would wait behind two huge ones. |
| Wait only when about to spill, and only for earlier queries of at most four times the size | Chosen |

A sort and a join know their size beforehand. A group-by does not, so at its first spill it gives up and begins again after the wait.
What it loses is small, since its share was. The line is in the order of the queries' starts, and not of their spills: the query with
the least memory spills first, and would take the first turn with that memory.

A query does not wait if it sets `threads` or `memory_bytes`, reads a map, or runs under a guard or in a group. Nor does a join with a
filtered side, which may fit, or `top_k`. If the line stands still for half of the heap's timeout, those in it go on and spill. That ends
any wait that was not foreseen, but also brings the old cliff back for queries that each take over 15 s.
