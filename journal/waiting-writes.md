# Writes that wait for the pool, and who waits behind them

## The problem

A write that grows an object learns its new size only while it holds the key, and may then lack credit or
local room. With every coordinator down, that wait lasts to the deadline, and readers of a resident object
waited with it. `put` knows its size, so it already let go of the key first. `update` cannot.

| Option | Verdict |
|---|---|
| Let go, wait, and run the callback again | Callbacks move things and count things. They must run once. |
| Grow on an overdraft, and pay when the guard ends | A guard's end cannot throw `PoolFull`, so the evictor would be the one refused. It does nothing for local room. |
| Secure some headroom before taking the key | The new size is unknown, so no amount is enough. And an `update` that would not have grown then waits for the network, which breaks P5 for the usual case to mend it for the rare one. |
| Give readers a copy of the old value | A read guard would no longer keep the writer out. A reader could follow an owning field that the writer then frees. |
| Lend the unchanged object to readers, and take it back afterwards | Built in 4b2b278, and **wrong**. |
| Stay exclusive once the program's code has run, and let go otherwise | Chosen first. It left a hole in P5, which the [overdraft](#the-overdraft) closed. |

## Why lending was wrong

The argument for it was that the old value is fit to be seen, since the call may yet throw and leave it.
That looks at the object alone. A program also uses a guard as a lock on state of its own: it notes the new
size in a table, say, and then resizes. A reader that came in during the loan saw the new note and the old
object. The unit tests passed, and `farheap-bench churn`, which keeps such a table, printed `WRONG` at full size.

Taking the lock back was also a second acquisition, at a point that the program did not choose. It needed
three exceptions (two guards held, a reader that upgrades, a reader that never leaves) and a patch to `Cache`.

## What is left of it

A waiting guard still lends its unchanged object to the barrier and the evictor, which run no code of the
program's. `kUpgrading` without `kWanted` marks that.

Calls that know their size let go and wait. The first version tried again once and then waited under the
lock, since another thread could take the credit or the room in between. `Headroom` instead keeps what it
has gathered across tries, so it needs no such fallback.

## The overdraft

Staying exclusive meant that a reader of a resident object waited for the network, up to the 30 s timeout. We wrote
that down as a limit, and it was a broken promise. It had a sibling that the note missed: `make` inside an `update`,
which is the guide's first example, waits for credit and for the outbox under the same guard.

The table above turned overdrafts down because a guard's end cannot throw `PoolFull`. That assumed an overdraft for
every write. It is needed only while someone else is waiting, and only if the pool does not answer.

| Option | Verdict |
|---|---|
| Fail the write with `Unavailable` when a reader comes | Every ordinary failover would throw from updates of hot keys. |
| Overdraw whenever credit is short | A full pool would never say `PoolFull` in time. |
| Overdraw once another has waited 1 ms, end the write, and then wait | Chosen. |

A waiter sets one bit in the object's state. The bit is borrowed from the count of reads, which a write has just cleared.
The writer still waits after its guard has ended, which bounds the debt to one object for each thread and timeout.
Without that wait, a hot key that is appended to would use up any bound within one failover.

Local room was harder than credit. Taking it from the reserve for read misses would stop reads while the pool is down,
and raising the limit would hand the room to whichever writer polled first. So the overdrawn entry gets a block of its
own, which is left uncounted and is booked as demand until eviction has made up for it.

What is left: a value over a sixteenth of the budget cannot be overdrawn, so its write throws after 250 ms.

## Answers from what is resident

`empty()`, `size()` and loops went to the pool even for a map that had never left the process. A count of resident
objects answers the first two. It is two rising counters for each thread, read removals first, because one signed
sum can see an erasure without its insertion, and call a full map empty.

A loop needs the keys. Walking the index costs time in proportion to everything resident, which is seconds for a map
of ten entries in a 48 GB process. A list of hashes for every container costs 8 B an object for good. So the list is kept
only while it is under a sixty-fourth of the index, and past that the walk costs at most 64 slots for each entry. Both go
in the order of the index's partitions, so if an object leaves in mid-loop, the pool's scan can skip what was given.

## A container's lock

A flush once took 9.7 s in a full pool, and the guess was a barrier waiting for a dirty key that a refused
writer held. That can happen, and the loan to the barrier cures it (`WaitingWrite.HoldsUpNoFlush`). But a chaos run then
showed a flush of 9.9 s beside a push that waited as long, with the leader out of reach. A flush needs each
sequence's lock, and the push held it. A push now takes credit for its new chunks first, and drops the lock
if it must wait. The history of the 9.7 s flush was not kept, so which of the two it was is not known.

A third way was open too. A cache's deferred `put` gave its credit back just before it was applied, and
another thread could take it. The put then waited for the leader with the flush behind it, and ended by
overdrawing. The credit now goes straight into its `Headroom`.

## A read that writes

A cache's first hit marks the entry. With saving stalled, that write waited for room, so `get` failed where
a map's read worked. Skipping the mark for any entry that is not local (73309d8) was wrong: a busy runtime
uses the read reserve too, and the test of the exact policy failed. Waiting a second for room still broke P5.
Such a hit is now noted in a small local table, which is applied before the next victim is picked.

A read of a sequence's newest elements wrote too: it moved them into their chunk, which might be remote, under a lock
that a stuck flush might hold. It still does when it can at once, since threads read a chunk faster. Otherwise the stage is
used in place, under a second lock that is never held across a wait. Using the stage always was the simpler plan, but a
small table that is never flushed would then take a lock for every read. Leaving just the last element there also took
`push_back` followed by `back()` from 104 to 22 ns.

## Two heaps in one runtime

A heap whose pool was down could hold every fetch, and a miss of a healthy heap then timed out. A count
for each heap would put a shared line on the miss path. Instead each heap has 64 fetches of its own, which
are searched only after the thread's 128 are all found taken. Write-back room had no such fault, since a
heap with nothing queued may always queue a batch. It now has a test.

## The longest read in a failover

It was 24.9 ms once, against 20, and the guess was a server stalled in a huge page's fault. Logging each
slow read of `failover --held-gb 3` beside the servers' stalls showed three other things.

| Seen | Cause | Now |
|---|---|---|
| 19 ms, just after the kill, with 316 page faults | The benchmark. The thread that times reads also made 256 tasks for its probe of saves. | It runs the probe once before any timing, and reuses the stacks. A first fix (23c76c6) queued the objects with `put_first`, which no longer timed an ordinary write. |
| 23 ms, ending as saves resumed. An untraced 233 ms was probably the same. | An answer found no room, and was fetched again over a stream, which is slow or dead just then. | The answer is kept, and whoever polls tries again, for up to 50 ms. |
| 6 ms, as a shard's repair ended | The client heard before the new copy did. Its "not served" sent the read over a stream, to the worker that takes huge faults. | The read first tries the other copy. |

A fourth came from reading the code. Until a shard is repaired it has one readable copy, and each repeat of a
late read went to the same worker of that server, so it waited out that worker's whole stall. It now goes to
another (7de382c). This is for lone copies only: while a paused server is still a member, trying its other
workers would cost 2 ms each. Alternating runs of `failover --held-gb 4 --cores 4 --workers 3 --rate 5e5`, on
cores that compilers were also using, which makes such stalls common:

| | Longest read, ms | Queries' p99, ms |
|---|---|---|
| The same worker | 30, 21 | 69, 51 |
| Another worker | 22, 8 | 5.1, 1.3 |

All the runs of 5790a5e, one to a row. The first has seconds over the budget before the kill too, and so has the last,
in which 8 of the 24 cores were shared with other work. That is the likely cause of its miss.

| `failover --held-gb` | Longest read, ms | Saves resume, ms | Repair, s | Seconds over the budget |
|---|---|---|---|---|
| `7 --cores 4 --workers 3 --rate 7e5` | 12.3 | 89 | 5.7 | 7 of 8 |
| The same | 1.7 | 53 | 4.3 | 0 of 7 |
| `10 --cores 4 --workers 3 --rate 1e6` | 0.8 | 82 | 6.7 | 0 of 9 |
| The same | 0.5 | 73 | 5.7 | 0 of 8 |
| `30` | 32 | 198 | 11.8 | 12 of 14 |

With the machine to itself, the full size of 4cc6cde took 4.6 and 6.9 ms, and no second was over the budget.
On cores of its own, the code before 7de382c did as well at 7 GB (0.8 ms, 3.4 s, one run). That change matters only
when a worker stalls.
