# How resident objects are kept

## The problem

The cap must hold values for at least 70% of its bytes, at a mean of 256 B. That leaves about 60 B an
object for header, key, index, padding and every buffer. Sizes drift, threads hold guards for as long as
they like, and eviction has to keep up with 1.5 million misses a second.

## Options

| | Size classes, with list links | Segments as FIFO queues (chosen) |
|---|---|---|
| Per object | 16 B header, 8 B of links, about 12 B of rounding | 16 B header, 8 B of rounding |
| Sizes drift | Slabs must be rebalanced | Nothing to do |
| Eviction | A dependent cache miss for each object | Reads memory in order |
| A survivor | Relinked | Copied, and its slot updated |
| A long-held guard | Pins one object | Pins its segment, unless gaps are reused |

**Only segments were built here.** The left column is arithmetic, not measurement. The server's store was
built both ways, and there size classes won ([server-store.md](server-store.md)): it has no eviction, so
its copying buys nothing, while here the copy *is* the promotion.

Measured, resident values were 73–75% of the main job's cap, and 71% once eviction was given more slack.

## Pins

A count in the header makes every read a write to a shared line. Hazard pointers alone make every write
scan all threads. So an object uses the count until it has been read 15 times running, and then turns
biased. A cached read first took 30 ns, on one thread or eight. A path for 8-byte keys, with the guard built in
place, brought one thread to 16 ns. The fenced store of the hazard pointer is probably much of what is left.
`membarrier` would remove it, at the price of interrupting every core for each freed segment.

## What went wrong

**Eviction stalled on what it could not free.** A freed object's tombstone waits for a barrier, and kept
its whole segment meanwhile. A few of them stopped eviction for 200 ms, or raised a false "guards pin the
budget". They now move like hot objects.

**The reserve ate the cache.** Read misses may borrow from a reserve when there is no ordinary room. Once
they had begun, they took each freed block before ordinary room could build up, so eviction emptied every
other queue, for good: 5.5 of 8 MiB sat in the borrowed queue. The symptom, 860 kB resident, was almost
exactly the probation share, and the first guess was that S3-FIFO was working as designed. A fix for that
guess (sweep wasteful segments early) was useful, but was not the bug. Borrowing is now capped.

**The process was killed at its cap.** An object that moves during a flush could be missed, so each mover
listed its key. Under load that was an unbounded list, outside the budget. Now a mover saves the object
itself if the flush has yet to reach it. The kills stopped with that change, and with a limit on
part-filled batches in flight; which of the two mattered more was not separated. Objects that change size
still used the list: see [pacing.md](pacing.md).

**Giving memory back is slow.** Releasing part of a huge page under the arena's lock stalled every
allocator for up to 3.5 ms. The lock is now dropped around the system calls.

Splitting a huge page also stalls every thread that touches it, for 2 to 4 ms. A backlog of queries touches
5 MB of task stacks, so the budget shrank, which stalled, which made a backlog. The budget now grows back only
after 20 s, so that happens once.

**Two threads undid each other.** A large allocation released spare segments until it fitted, and the
background thread faulted each back in as soon as there was room. A 256 KiB push took 28 ms. It looked like
contention with `khugepaged`. The allocation now counts its block first, and takes 0.3 ms.

## Policy

Misses against an exact S3-FIFO of the same resident bytes, with a 32 MiB budget:

| Variant | `orm-busy` trace | Main job | Shifting hot set | Recent keys |
|---|---|---|---|---|
| Probation 10%, uses kept on promotion | 1.063 | 1.012 | 0.995 | 0.984 |
| Uses cleared on promotion | 1.025 | 1.015 | 0.998 | 1.016 |
| That, probation 5%, half the ghosts (chosen) | 1.017 | 1.000 | 1.031 | 0.992 |

Asking for two hits before promotion gained nothing. The whole range is a few percent.

Size is a better lever, because a miss costs much the same for 100 B as for 600 B. In a throwaway simulation
with log-normal sizes, against the chosen row:

| Variant | Main job | Flat | Shifting | Recent | The trace, given sizes |
|---|---|---|---|---|---|
| Half the ghosts | 0.990 | 0.990 | 1.032 | 0.997 | 1.000 |
| Twice the ghosts | 1.018 | 1.017 | 0.971 | 1.005 | 1.006 |
| Probation 2% | 0.993 | 0.995 | 1.013 | 0.987 | 1.012 |
| A turn in the main queue priced by size | 0.970 | 0.970 | 0.986 | 0.963 | 0.941 |
| That, and fewer ghosts for large objects (chosen) | 0.963 | 0.964 | 0.988 | 0.961 | 0.938 |
| That, more steeply, and half as many for all | 0.954 | 0.955 | 1.004 | 0.959 | 0.939 |

Every other knob trades one workload for another. In the real half-size job, misses fell from 20.4% to 19.0%.

## Still weak

Objects that keep changing size leave dead bytes in the main queue. In `farheap-bench churn`, values filled
40–53% of the cap when segments were swept early at half waste, and still only half at a third.
