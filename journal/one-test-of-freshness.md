# One test of freshness

## The problem

A value reaches a program by a shared link, a direct link, the stream, a followed pointer or a scan's page. A cache also asks an agent for an entry's header. Five places each proved in their own way that such an answer was still the latest, and they differed on a `clear()` that the pool had yet to hear of:

| Place | No write since | No drop since | The pool had every drop |
|---|---|---|---|
| `Fetcher::try_put_in_index` | The fetch has its slot | By the clock | Not asked |
| `OwnFetches::try_begin_reading` | The fetch has its hold | By the clock | Not asked |
| `PointerFollower::try_index` | An empty slot, and no departure | By the clock | Not asked |
| `Scan::is_current` | The version, or no departure | By a stamp | Asked |
| `EntryHeaders::is_current` | No departure | Not asked | Not asked |

The first three relied on no read being sent under an unsaved drop. One path sent it, and [cleared entries came back](bugs/cleared-entries-return-while-a-server-is-cut-off.md).

## The decision

Each place now says what it knows in a `Provenance`, and `is_fresh` decides. Writes, erasures, frees and groups need no rule each: all go through the key's entry, which takes the slot and stays until the change is saved. So there are two questions, about the slot and about drops.

The comparison with the clock became strict. With `>=`, a clock that ticks slowly could have given a fetch and a later drop the same instant.

## Options for an "absent" that finds no room

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Send it, and refuse the answer | A key that is known to be absent would wait for a server that is cut off, again and again. |
| Withdraw it, so that its waiter starts afresh | Once the kept answers fill their 256 KiB, that happens at once, and the waiters spin. The wait for room also has the better errors. |
| Wait for room, as an answer from the stream does | Chosen. It is one line, since that path exists. |

A second route to the stream showed on the way: an "absent" in a lost shard went there to get its error. It now gets the error with no request.
