# Guards that travel

**Problem.** Servers hold a guard across `co_await`, and the coroutine resumes on any thread. That
[crashed, or changed the value](bugs/guard-across-co-await-crashes-or-changes.md). The library cannot see a coroutine move: the guard
stays where it is in memory, and no call is made. The options below were weighed by reading. Only the chosen ones were built.

## Ending on another thread

| Option | Verdict |
|---|---|
| Lock the pin table in every call | Two more atomic operations on each counted hit. |
| No table: only the object's state word | A thread could not tell its own guards from others'. Each `UsageError` for a self-deadlock would become a hang, and `exit` could undo nothing. |
| A write guard moves to the table of the thread that uses it | A program that lends `*guard` to a worker and then reads the object would hang. Frees that wait for the first thread's writes would also go too early. |
| **Visitors lock the table, and the holder does not** | Chosen. The holder locks only to grow the table, or when actions wait for its writes. The test for "is this my table" replaces the one for "is it abandoned". |

A visitor borrows a write pin into its own table for one call, so the rest of the runtime is unchanged. Whoever ends the holder's last
write runs what waited for it, so a flush on that thread covers the frees. The claims of owning fields got a lock for the same reason.

`exit` and a thread's end both run `thread_local` destructors, but only at `exit` may the thread's guards be revoked. A `pthread` key's
destructor runs only at a thread's end, and takes the table off the list.

## Holding the value still

| Option | Verdict |
|---|---|
| Throw when a thread writes under its own read guard | It breaks `p.write()->x = p->y`, which 0.4 allowed. |
| Copy at the first change, not at the lock | Every change would need room, including a group's commit, which must not fail. |
| Copy at the lock, and forget the reader | The read guard would stop keeping other threads' writers out, which 0.4 promised. |
| Writers never wait for readers | The same, and a reader could follow an owning field that the writer frees. |
| **Copy at the lock, and list the old entry as a snapshot** | Chosen. The state word has no bit left, so the new entry is marked biased, which already sends writers and eviction down a slow path. |

Erasing under one's own read guard still throws. The background free of an owned object relies on that, to leave what the object
owns in place until the guard ends.

## Cost

Nanoseconds for each local call on a `HashMap<long, long>`, with GCC 12 at `-O3`. Each is the best of three alternating runs on one core of a
busy machine, where the worst runs were up to 80% slower.

| Call | 0.4.0 | With this |
|---|---|---|
| `get`, biased | 13.8 | 14.0 |
| `get`, counted | 29.5 | 28.4 |
| `put` | 89 | 82 |
| `update` | 44 | 46 |
| A write guard | 58 | 47 |
| A write guard under a read guard | 86 | 179 |

**What went wrong.** The search for a free hazard slot used a relaxed load, which was sound while only the slot's own thread emptied it.
ThreadSanitizer found that in a random mix of guards that ended on other threads.

## Reading under a write guard

Two coroutines on one thread look the same as one function with two guards. Up to 0.6 the holder's read got a copy of what had been written so far, which for
another coroutine is half of a change. The library cannot tell the two, so both must get the same answer.

| Answer | Verdict |
|---|---|
| The bytes so far | A torn read, in silence. |
| The value from before the guard, which is kept for the exit anyway | Right for the other coroutine, but the function itself would miss its own write, in silence. |
| Wait, as other threads do | The function would wait for itself. |
| Always throw | It breaks `guard->x = p.load().y` for nothing: the right side is read first, and the value is still whole. |
| **Throw once the guard has given out its value** | Chosen. A function that meant it reads through its guard instead. |

The test is in the slow path that already made the copy, so no other read pays. Of 3,585 tests, three read under their own used guard, all on purpose. No example and no part of the library did.

## What no design can do

A coroutine that has moved, and writes the object that it
guards, looks the same as a second thread, which must wait. So [that wait has a timeout](bugs/write-waits-for-ever-for-its-own-guard.md).
[What stays open](bugs/guards-away-from-their-holder.md) has the same cause.
