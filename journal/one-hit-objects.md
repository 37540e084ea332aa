# Objects that are wanted once

## The problem

In the main job, 85 to 95% of fetched objects are used once. Each claimed a slot, became an entry, was looked up again, and was swept. By profile that cost 525 ns a miss, without the wire.
The aim was 150. **It is missed:** a miss now costs about 370. The share of the cap that holds values did not rise.

All timings are from a shared 32-vCPU Zen 5 virtual machine, flat out on eight threads. Its speed drifts by a fifth, so the profiles compare only roughly.

| ns a miss | Before | After |
|---|---|---|
| Starting the fetch | 110 | 60 |
| Its arrival, and waking its visit | 190 | 175 |
| Reading a tray, which replaces a lookup and a pin that are not counted here | | 40 |
| Eviction | 225 | 95 |

A locked instruction on a warm line costs 7 ns. Most of what is left is lines that cross cores, because two keepers share a socket and either may receive the other's answers.

## Where a one-hit value goes

| Option | Verdict |
|---|---|
| An entry in a small ring, dropped by its user | Not built. It keeps the allocation, the pin and three locks, and reusing the ring needs a scan of every thread's hazard slots. |
| The visitor runs inside the reader, on the reply | Not built. A visitor that blocked would hold up the lane, and the receiver is often another thread. |
| A snapshot, with no exclusion | Not built. A visitor is promised that its value is guarded, and may keep state of its own beside it. |
| **A tray in the fetch's record.** The fetch keeps its slot until the visitor has run. | Chosen. It never becomes an entry, and the slot still proves that the value is the newest. |
| A table of claims in place of the slot | Not built. Every insert would have to look there, to save about 25 ns. |

A full tray is never waited for. Whoever else wants the object takes the slot and fetches again, so a thread that stops polling holds nobody up.
Guards need an entry, so tasks gain only from batches and from the policy.

Each row was switched at random every 17 or 33 ms, within runs of 8 or 15 s. Differences under 1% are noise.

| Change | Flat out | |
|---|---|---|
| Trays | +2.3, +2.4% | Kept |
| Loading all watched fetches together; loading a tray before it is filled | +0.7, +1.2%; +0.5, +0.7% | Kept |
| Starting fetches before the hits' loads | +0.6 to 2% | Kept |
| Saving a written one-hit object as its visit ends, with no dirty mark | −2.3, −2.2% | Dropped. We had expected a gain, since it is still in the L1 cache. A sweep saves many more at once. |
| The same for a turn's worth together | −2.1, −1.5% | Dropped |
| One lock on the log for a reply; warming it 2 KiB ahead in place of 8; walking a segment with write prefetches | Noise | The first is kept |
| Leaving a fetch's line shared until it is announced; loading arrivals' buckets in one loop; a fixed count of lines for each tray | Noise | Dropped |
| A socket for each keeper | 0 to −4% for pipelines, where it had lost 6%. Tasks lose 12%. | Dropped |

## Admission

The old rule admitted any object that had one ghost. A throwaway simulation, at a 32nd of the main job's size and with no probation, gave these misses in percent.
The best fixed set would miss 21.8 and 46.5.

| Returns needed; uses for a turn | Main | Flat | Shifting | Recent | Objects kept for another turn, for each miss of the main job |
|---|---|---|---|---|---|
| 1; 1 (old) | 23.3 | 49.4 | 28.4 | 33.1 | 0.54 |
| 1; 1, with a tenth more memory | 22.6 | 48.3 | 28.0 | 32.4 | 0.56 |
| 1; 1, with four times the ghosts | 24.8 | 52.0 | 27.7 | 33.0 | 0.70 |
| 1; 2 | 23.8 | 50.3 | 28.1 | 33.2 | 0.26 |
| 2; 1 | 22.7 | 48.1 | 29.1 | 36.4 | 0.52 |
| 2; 2 | 22.8 | 48.4 | 28.7 | 36.3 | 0.25 |
| 2.5, or 1 while many return; 2 | 22.6 | 47.9 | 28.4 | 33.2 | 0.24 |

We had guessed that more ghosts would help. They admit more objects that came back by chance.
So a bucket now has four ghosts that count, and the rule follows the share of arrivals that have one: 13 to 16% when popularity stands still, and 27% or more when it moves fast.

Two faults showed only in the real thing.

- **A loaded cache warmed slowly,** because its main queue was full of objects that nobody wanted. One return is now enough while half of the queue is cold. Simulated, early misses fell from 26.2% to 25.1, against the old 25.7.
- **Two uses a turn hurt where admission is easy:** `orm-busy` missed 11.84% against 11.46, and `flat` with half of its data cached 21.9% against 20.6. It is now one while many return and few are cold.

`miss-ratio --budget 32MiB --data 400MiB --accesses 6e6`, one run each:

| | `main` | `flat` | `recent` | `scans` | `shifting` | `drifting` | `orm-busy` | `flat`, `--data 64MiB` |
|---|---|---|---|---|---|---|---|---|
| Before, % | 21.74 | 48.02 | 25.52 | 39.74 | 33.46 | 26.10 | 11.46 | 20.60 |
| After, % | 21.58 | 47.12 | 25.16 | 39.41 | 33.77 | 26.31 | 11.55 | 20.77 |

The last four are worse by just under a hundredth. That was accepted for half the sweeping, and for the main job, which misses 18.8% in its first 100 to 200 million accesses, against 19.3, and settles near 18.6.

## Where the memory goes

Of the main job's 562 MiB: 70 are the margin that is promised to the program, 9 the kernel's, 50 the checker's, and about 40 `malloc`'s. That leaves a budget of 391, of which
the index takes 28 to 36, free room 14, and buffers, reserves and open segments about 18. Values are 277 of the remaining 323.

| Idea | Result |
|---|---|
| A segment that was seven eighths hot lost its cold objects, and was then kept with the holes | It now keeps them. No change showed in the values' share, since the new rule keeps more and smaller objects, and the index then grows. |
| `malloc` has an arena of 2 to 6 MiB for each thread | With one arena the budget was 10 MiB larger, which is worth 0.2 points of misses. A pool for the outbox's pages was not built. |
| A fuller index | By calculation, the spills cost about what the memory saves. |
