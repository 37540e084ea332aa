# How resident objects are kept

## The problem

The cap must hold values for at least 70% of its bytes, at a mean of 256 B. That leaves about 60 B an
object for header, key, index, padding and every buffer. Sizes drift, threads hold guards for as long as
they like, and eviction has to keep up with 1.5 million misses a second.

## Options

Both were built, with the same index, pins, dirty map, outbox, large blocks and reserves. The size classes
are commit `33f8e8b`, and the segments measured here are its parent.

| | Size classes | Segments as FIFO queues (in use) |
|---|---|---|
| Layout | 64 KiB slabs, 16 classes a doubling up to 1 KiB and 8 above; smaller and fewer under 128 MiB | Entries end to end in 256 KiB |
| Queues | For each class, rings of 4-byte records; the class with the oldest head goes first | The segments themselves |
| Eviction | Scattered headers, prefetched 32 at a time | Reads memory in order |
| A survivor | Relinked | Copied, and its slot updated |
| A dead entry | Its slot is reused at once, through per-thread caches | Waits for its segment's sweep |
| Sizes drift | A class with a slab to spare empties one, and gives it back | Nothing to do |
| A long-held guard | Pins one slot, and keeps its slab in the class | Pins its segment, unless gaps are reused |

**Size classes won clearly when sizes drifted, until [packing was made free](#packing). With steady sizes the two
miss alike, and segments take less CPU.** No run of either gave a wrong answer.

### Misses

`farheap-bench miss-ratio`, with its 64 MiB budget. Each cell is the miss ratio, then values' share of the budget.

| Workload | Size classes | Segments |
|---|---|---|
| `drifting`, `--accesses 4e6` | 24.3%, 73% | 29.2%, 59% |
| `drifting`, 12e6 | 23.8%, 72% | 35.0%, 59% |
| The same again | 23.8%, 72% | 29.5%, 55% |
| `main`, 4e6 | 22.9%, 74% | 23.4%, 75% |
| `main`, 12e6 | 20.8%, 73% | 20.8%, 74% |

On `drifting`, size classes miss 0.99 to 1.02 times as often as an exact S3-FIFO of the same resident bytes,
and segments 1.13 to 1.37 times. Why the segments' two long runs differ so much is not known.

### Under a cap

Three runs of each, taken in turn, on 16 of the 32 vCPUs of a shared AMD EPYC virtual machine. **Other work
was loading the same cores heavily**, so rates moved fourfold between identical runs, and every open-loop run
missed its latency budget. The rates and p99s settle nothing. Even the resident share is low and noisy, because
a backlog's task stacks shrink the budget: less busy, segments held 73–75% of the main job's cap, and 71% once
eviction was given more slack.

`main-job --cap 256MiB --data 3200MiB --seconds 4 --skip-check --rate 5e6,max`:

| Runs 1, 2, 3 | Size classes | Segments |
|---|---|---|
| Achieved of 5 M/s | 1.58, 4.54, 3.20 | 1.79, 4.97, 4.68 |
| Its p99, ms | 4,994, 359, 2,513 | 4,993, 4.5, 419 |
| Flat out, M/s | 1.33, 4.82, 3.21 | 1.51, 6.42, 4.55 |
| Its p99, ms | 22.6, 12.5, 6.9 | 18.9, 4.6, 6.8 |
| Its misses, % | 20.5, 20.5, 20.3 | 20.4, 19.8, 20.6 |
| Values' share of the cap, % | 65.6, 61.7, 64.4 | 66.0, 66.7, 63.2 |
| Profile: allocation and eviction, % | 5.9, 18.8, 13.3 | 2.0, 11.2, 9.4 |
| Of those points, the allocator | 2.1, 3.4, 3.2 | 0.2, 1.3, 1.1 |

The profile is 3.5 s of `perf record -e cpu-clock` on the client, flat out. It counts the own time of the log,
slabs, evictors, hazard scans and index removals, polling included, and leaves out `memcpy`.

`churn --cap 256MiB --data 3200MiB --seconds 12`:

| Runs 1, 2, 3 | Size classes | Segments |
|---|---|---|
| Flat out, M/s | 1.03, 1.13, 1.59 | 0.73, 2.04, 1.40 |
| p99 at 1 M/s, ms | 31.7, 7.8, 6.5 | 1,754, 44.2, 26.2 |
| Misses at 1 M/s, % | 44.6, 44.1, 44.2 | 44.9, 44.1, 43.9 |
| Values' share of the cap, % | 47.5, 52.7, 51.8 | 49.0, 44.3, 45.6 |

### Wrong guesses

- **That size classes cost 12 B more an object.** That assumed list links and coarse classes. With rings and
  fine classes, they hold under one point less of the budget.
- **That drift is their weakness.** It is the segments'. Evicting by age across classes leaves free slots where
  they are not wanted, so rebalancing only has to follow them.
- **That their eviction pays a dependent cache miss for each object.** A ring can be prefetched. Allocation is
  what costs: in the one profile examined, two thirds of the allocator's time was in prefetching scattered slots.
- **That never copying a survivor saves much.** `memcpy` was 0.7–1.1% of the profile with segments, and 0.5–1.0%
  without. And rebalancing copies too: with steady sizes it moved 20,000 to 90,000 objects a second.

### Why segments stay

The main job's sizes are steady. There they miss no more, had the smaller profile share in all three pairs, and
were faster in all three, for what that is worth. They have also been through the fault tests and sanitizers,
and the size classes have not.

The size classes are unfinished. Their records reach only 4 GiB of slabs. Dead entries leave stale records,
which can double a ring and are not charged to the budget. They passed all of `api_test` in one of two runs. In
the other, `LargeObjectTest` peaked 10 MB over its limit, which 15 more runs did not repeat, and the cause was not
found. The server's store was also built both ways, and there size classes won
([server-store.md](server-store.md)).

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

**The index stalled everyone.** A few seconds of each main job were bad, at any rate. Timestamped samples showed
that most were resizes of the index: one took all the free room at once and stopped the sending thread, and each segment
that it displaced split a huge page. The table now moves in place, a few partitions a step. Memory goes back only in whole
huge pages, which eviction empties first. Twelve-second runs at 7 and 9 M/s then had no bad second.

The stalls that remain on a busy machine are not ours. In those examined, a kernel thread took a query thread's core for 7 to
10 ms, and the others soon waited for a lock that it held.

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

## Packing

Objects that keep changing size leave dead bytes in the main queue, so a wasteful segment is swept early. On
`drifting`, segments missed 1.2 to 1.5 times as often as size classes, and sweeping at less waste made it worse.
The dead bytes were blamed. The real cost was the rent: an early sweep charged each survivor for a whole turn, so hot
objects left. `miss-ratio --workloads drifting --accesses 6e6`, single runs:

| An early sweep charges | At this waste | Misses | Times S3-FIFO | Values' share of the budget |
|---|---|---|---|---|
| A whole turn | A third | 27.2% | 1.05 | 53% |
| In proportion to the time queued | A third, a sixth, a tenth | 26.5, 29.7, 31.9% | | |
| That, with probation swept first | | 25.7% | 0.99 | 51% |
| Nothing | A third | 24.4% | 0.98 | 60% |
| **Nothing** | **A fifth** | 23.8% | 0.98 | 66% |

The last row misses no more than size classes did. In `churn` it raised values from 55% of the cap to 60%, and
cost a tenth of the flat-out rate. Packing less eagerly when room is short gained nothing.

Dead bytes are not the main reason for `churn`'s figure, as was assumed: size classes reach only 47–53%, and
miss as often. Near the end of one instrumented run of theirs, the 256 MiB cap gave a budget of 209 MiB and
185 MiB of slabs. Those held 124 MiB of values, 21 of keys, 15 of headers and padding, and 19 of unused ends of
slots. An object that shrinks by less than about a quarter keeps its slot, and a stricter rule was not tried.
