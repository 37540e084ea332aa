# What an access costs, and what we took out of it

## The problem

202fcf5 spent about 740 ns of CPU on an access of the [main job](main-job.md), and held 8 M/s. The goal was 13 M/s.
Local tuning had moved the flat-out rate from 10.4 to 10.7 M/s, so we started from the hardware.

Unless a line says otherwise, figures are from a shared Zen 5 virtual machine, with the job at half its size. Identical
runs there differ by up to 10%. So a change worth 3% cannot be seen by running two programs in turn. We put a switch in
the running process instead, flipped it again and again, and compared the two halves of one run. That
shows differences of about 1%. It cannot judge a change of layout, and for those we compared profiles, using the benchmark's own
time as the yardstick.

## The roofline, measured

| Part | Cost |
|---|---|
| A cache line that another core has just written | 200 ns |
| A line from DRAM, with its TLB miss | 300 ns |
| The same, 16 at once | 26 ns each |
| 16 objects of five lines at once | 38 ns an object |
| An access of `--store ram`: generator, checker and table | 304 ns |
| One thread, everything resident: RAM table against farheap | 162 against 227 ns |
| One datagram of about 28 reads: `send`, `recv`, empty polls | 6, 3 and 1.3 µs |

Two things follow. A single exposed cache miss costs as much as the whole budget for a hit, so the hit path is about
overlapping misses and not about instructions. And the kernel takes 370 ns of each read, even at 28 to a datagram. On
loopback that includes the server's receive path. More reads to a datagram would need more waiting than the budget has.

The floor below adds these up. Its third and fourth rows are estimates.

| For each access | ns |
|---|---|
| `--store ram` | 304 |
| 0.19 misses at 370 ns in the kernel | 70 |
| Their cipher, checksum, copy, insert and erase, with every line prefetched | 45 |
| 0.12 write-backs at 300 ns for the copy and 300 for sealing and sending both | 72 |
| **The floor with kernel sockets** | **490, or 16 M/s on 8 cores** |

The first estimate was 430 ns. It had a miss at 500 ns in all, of which the kernel alone takes three quarters.

## Where the time went

`perf` on the query threads, flat out, in ns for each access. The background thread is a whole core.

| | 202fcf5 | After this entry's changes |
|---|---|---|
| Kernel | 117 | 79 |
| Links: queueing, gathering, polling | 70 | 49 |
| Fetches: start, install, wake | 72 | 61 |
| Eviction, on query threads | 64 | 47 |
| Finding a batch's keys | 77 | 87 |
| Guards | 117 | 105 |
| Benchmark, clock, scheduler, cipher, checksum, write-back | 224 | 226 |
| **Query threads** | **741** | **654** |
| Background thread | 106 | 93 |

These are at 20.0% misses against 19.3%, because the [safer default budget](budget.md) holds less.

## What each change gained by itself

| Change | Gain | Kept |
|---|---|---|
| The index in buckets of one line, with the lock and the ghosts beside the slots | None in the rate. It paid for the smaller budget, and it grows without stopping anyone | Yes |
| One thread keeps attending to a link while it has work, where any thread did | Links 70 to 39 ns, kernel 117 to 75, cipher 17 to 11 | Yes |
| A batch loads each object 5 to 8 visits ahead, and not all at the start | +6–9%. One thread with everything resident: −3–5% | Yes |
| A batch finds each key once, and visits what it found | +4–5%. One thread: +10% | Yes |
| A batch waits once for all its misses, and not for each in turn | +7–9% | Yes |
| No limit on the threads that help to evict | 10.1, 9.3 to 10.5, 10.3 M/s | Yes |
| The evictor prefetches a slice ahead, and each thread keeps its sweep | About 1% | Yes |
| Prefetching again at the access, for writing | ±1% | No |
| Prefetching for reading, and upgrading the line later | −3% | No |
| Running another task while the index's lines arrive | 0% | No |
| Loading objects before the misses are sent | −2% | No |
| Prefetching the bucket after the home bucket | 0% | No |
| Installing a reply in phases: all allocations, then all copies, then all slots | 0% | No |
| Loading 10 visits ahead | −1% | No |

Three heuristics gained nothing when switched off in turn, and are deleted: `kMostFetches = 16`, the check for a key
that had just been seen, and the link's own gathering controller, which fought the scheduler's.

**Why all at the start lost.** Our explanation, untested: 16 objects of five lines are 80 loads, far more than a core
keeps in flight, and the rest are dropped or stall it. And a task that then waits for the network comes back to a cache that 30 other
tasks have used.

**Why the attendant matters.** A socket's kernel state is dozens of lines. When seven threads took turns, each call
pulled them all across, at 200 ns a line.

## The second design: used once, dropped by one core

Most fetched objects are never used again. They are written by the core that receives them, read by the
core that asked, and swept by a third. So we built d09f63e: when a batch's visit ends, its thread drops each clean
object that it fetched and saves each dirty one, while they are still in that core's cache. Probation shrinks to 1%, and
a ghost brings an object back into the main queue if it is wanted again.

Eviction fell by 30 ns an access and write-back rose by 20. Total time over the benchmark's own time was 7.12 and 7.13,
against 6.96 and 6.87 without it: **3% slower**. With 40% writes, many of those objects are dirty. They must wait for
their acknowledgement and be visited again, by then cold, and they leave in smaller batches. It was reverted in a0ba001.
It might win on a read-only job, which we did not try.

What the sweep costs now, for each entry that it meets: 38 ns to walk, 182 in the first pass (with the save), 69 in a
later one, 157 to promote, and 53 in the main queue. That is about 245 ns for each miss and 300 for each save.

## Stalls mattered more than cycles

After the changes above, the job ran 10–25% faster flat out on an idle Zen 3 machine (13.1, 11.7 and 12.4 M/s against
11.3, 11.3 and 9.8, in 3 s runs). But its p99 at 8 M/s was **worse**: 159, 205 and 203 µs against 150, 163 and 174, with
stalls of milliseconds at 10 M/s.

A trace of free room showed why. A segment was freed only when its last dirty object was acknowledged, so one slow
acknowledgement held every segment behind it, and the room ran out. Two changes in 661fa97:

- **Stragglers move on.** After 1 ms, if room is short and at most a third of a segment is left, what is unsaved is
  copied forward and the segment is freed.
- **More slack:** a twenty-eighth of the budget, up to 16 MiB, is kept free.

Together they took the p99 at 8 M/s and half size from 17.9 ms to 168 and 149 µs. We did not separate them.

## Wrong guesses

- **That the index was the cost.** It had three lines for each change (slot, lock and ghost), and now has one. But the
  lines had been prefetched together, so they cost one wait and not three.
- **That cross-core traffic in eviction could be designed away.** See the second design.
- **That a flat profile means nothing to gain.** The three changes to batches are worth a fifth together, and none was a
  hot function. They removed waits that the profile had spread over every function that touched an object.

## Against 202fcf5, and how long reads should gather

On an idle machine at full size, alternating, in runs of 2 s. Each figure in a list is one run.

| | 202fcf5 | With all of the above, and the [new write path](write-back.md) |
|---|---|---|
| Flat out, M/s | 10.0, 9.9, 10.6, and later in each process 9.8, 10.2, 9.9 | 12.9, 12.6, 11.3, and later 12.7, 13.1 |
| Its longest flush, s | 1.0 to 1.6 | 0.7 |
| p99 at 8 M/s, µs | 165, 157, 159 | 162, 155 |
| p99 at 10 M/s | 154, 37 and 16 ms: overloaded | 215, 173, 189 µs |
| `flat`, flat out, M/s | 5.1, 5.0, 5.4 | 5.5, 7.1 |
| `flat`, p99 at 4 M/s, µs | 169, 149, 262 | 191, 173 |
| `plain-threads`, p99 at 2 M/s, µs | 479, 135, 150 | 877, 154 |

An earlier call on another such machine had a p99 of 329 µs at 8 M/s in its first process, and 201 µs at 10 M/s in its
second, with the same program. We feared a regression, and guessed that reads gathered for too long. So the new
program's runs above also varied the longest gathering, and the load at which gathering starts:

| Longest, and starting at | p99 at 8 M/s, µs | p99 at 10 M/s | Flat out, M/s |
|---|---|---|---|
| **42 µs, 30% busy** (kept) | 162, 155 | 215, 173, 189 µs | 12.7, 13.1 |
| 42 µs, 50% | 152, 151 | | |
| 28 µs, 30% | 166, 148 | | |
| 28 µs, 50% | 160, 168 | 178, 251, 633 µs | 11.7, 11.0 |
| 20 µs, 60% | | 110 and 32 ms | 9.0, 10.2 |

The guess was wrong. Shorter gathering takes 5 to 10 µs off the median and nothing off the tail, and costs up to a
quarter of the rate. Starting later may be worth 5 µs, which is within the noise. The machines simply differ, and drift,
by more than any of these settings.

This is also why 13 M/s is out of this design's reach. Flat out is about 13, and a p99 of 200 µs needs about a fifth in
hand. Dependent batches got worse with shorter gathering too (p99 325 and 294 µs at 4 M/s, against 286 and 233).

## Short runs flattered us

Runs of 2 to 4 s held 10 M/s about as often as not, and one held 11. So we expected 9 M/s to hold for a minute. On 30e7e9c it did not, in
any of three runs: its p99 was 169, 197 and 213 µs, with 5, 16 and 8 bad seconds. The median was only 71 to 79 µs. A 60 s run meets every slow spell of the host,
and the rule allows three. We did not trace those seconds. **The flat-out rate rose by a quarter, and the rate that holds did not follow.**
[docs/performance.md](../docs/performance.md) has the table.

On the next machine even 8 M/s held only once in three, with medians of 103, 96 and 72 µs for the same program. 202fcf5 had held it twice in three,
on yet another. The two were never run in turn for 60 s, so **a regression of the tail is not ruled out**. In turn for 2 s they were level at 8 M/s. The two bad runs
sent fewer packets than the good one (0.107 an access against 0.115), so their threads were busier and gathered for longer. That fits a slower host, and
it also fits a controller that settles in a worse state. Alternate the two versions for a minute each before anything else.

Write-heavy traffic is the weakest case. `all-writes` failed at 2 M/s, two thirds of its flat-out rate, with flushes of 1.6 to 2.3 s and a p99 of up to
59 ms. Yet on another machine it held 3 M/s for 2 s with the [test for stalled shards](write-back.md#a-stalled-shard) switched off, and had a p99 of 551 µs with it
on. That is one pair of runs, and the first thing to repeat. The flat-out p99 is 20.2 to 20.4 ms in every run, which is the pacer's longest wait.

## In turn for a minute

202fcf5 and 008a7a5 at 8 M/s, alternating on one idle Zen 3 machine:

| | p99, µs | Bad seconds | Longest flush, ms | Held |
|---|---|---|---|---|
| 202fcf5 | 176, 150, 173 | 3, 1, 4 | 868, 606, 813 | 2 of 3 |
| 008a7a5 | 163, 156, 226 | 5, 2, 26 | 733, 705, 2,559 | 1 of 3 |

The usual second was as good, and the worst were worse. The third run's bad seconds came while the host was slow, and its flush starved, which led to
[cleaning ahead](cleaning-ahead.md). A tracer then charged each query to the stages of its slowest read, at 9 M/s:

| Queries | Share | Not yet started | Gathering | To the server | In it, with the 10 injected | Back | Install | Resuming |
|---|---|---|---|---|---|---|---|---|
| Under 100 µs | 79% | 1 | 22 | 10 | 17 | 13 | 4 | 4 |
| 100 to 150 | 17% | 6 | 33 | 16 | 22 | 21 | 7 | 9 |
| 150 to 200 | 3.5% | 27 | 38 | 21 | 29 | 28 | 9 | 14 |
| 200 to 400 | 0.8% | 47 | 44 | 31 | 34 | 34 | 11 | 20 |

No stage makes the tail. Each doubles, and the wait to start takes over as soon as a slow spell leaves the threads short. The controller was not settling in a bad state. A rate holds when it is under about
four fifths of what the machine makes flat out **in its slowest spell**, and one machine's spells ran from 10.4 to 14.7 M/s.

Then 67dcf6f against 008a7a5, alternating, in runs of 6 s:

| | 008a7a5 | 67dcf6f |
|---|---|---|
| Flat out, M/s | 12.3, 12.3, 13.5 | 13.0, 12.4, 12.6 |
| p50 and p99 at 9 M/s, µs | 81, 79, 75; 181, 176, 184 | 69, 71, 73; 168, 164, 166 |
| p99 at 10 M/s | 192, 183, 188 µs | 174 µs, 61 ms, 375 µs |
| `all-writes` flat out, M/s; its longest flush, s | 3.3, 3.6, 4.2; 2.0 to 2.5 | 3.9, 4.3, 4.4; 1.0 to 1.2 |
| `plain-threads` at 2.5 M/s, p50 and p99 | 74 to 524 µs; 7 to 36 ms | 46 µs; 432 to 497 µs |
| `dependent-batches` at 4 M/s, p99, µs | 256, 249, 257 | 264, 249, 264 |
| Two cores, flat out, M/s | 3.3, 2.9, 2.9 | 3.0, 3.6, 3.4 |
| `hot-server --rate 7e5`, p99 of 1,000 clients and of 10, µs | 185, 170, 253; 105 to 111 | 1,123, 161, 236; 112 to 117 |
| A `Ptr` read in the CPU's cache; resident, ns | 28, 31, 39; 217, 219, 307 | 22, 22, 24; 421, 293, 370 |

**The flat-out rate did not rise**, though profiles had eviction and write-back down by a quarter against the benchmark's own time. Something else that came in between took it back, and we have not
found what. The handling of [contended keys](hot-keys.md) is a suspect: switching its part in batches off gained 0 to 4% with seven threads, on an overloaded machine. A resident read looks slower too, and that is also unexplained.

## What is left

1. The kernel's sockets, at about a ninth of an access, and most of a lone miss.
2. Saving: on flat keys or with large values, the rate is what write-back can carry ([write-back.md](write-back.md)).
3. Finding and guarding, at 190 ns. The object's header is a second dependent miss
   after the index's, and is written even by a reader, for its count of uses.
