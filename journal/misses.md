# The miss path

## The problem

Nearly every query of the main job misses, about three times. A packet costs several microseconds on each
side whatever it carries, and a server has one core. So misses must share packets, and no one may sleep.

## Shared queues, or a socket for each thread

Both were built. With a socket for each thread (commit `27aadc4`), nothing crosses between cores. With
shared queues, any waiting thread sends and receives for all. Three alternating runs each, 256 MiB cap,
2,000 MiB of data, 2 s at each rate:

| | Shared (chosen) | A socket for each thread |
|---|---|---|
| Flat out | 8.6, 7.4, 9.1 M/s | 3.9, 4.4, 3.9 M/s |
| Packets an access, flat out | 0.03 | 0.25 |
| p99 at 2 M/s | 147, 157, 136 µs | 234, 189, 324 µs |
| p99 at 5 M/s | 164, 242, 152 µs | cannot keep up |
| p99 of plain threads at 1.5 M/s | 149, 185, 154 µs | 230, 159, 168 µs |

A thread alone rarely has a second read for the same server while the first is out, so it sends nearly a
packet for each miss. The loser had less tuning, but not a factor of two's worth.

## What sharing costs

A cache line takes a few hundred nanoseconds to cross between these cores, and the first profile was
mostly that. Flat out on the half-size job, in 2 s runs whose noise is about 15%:

| Change | Result | |
|---|---|---|
| On waking, a task prefetches all its arrived objects at once | 7.4 against 6.3 M/s, then 6.4 against 6.1 | kept |
| Reads gather for 30 µs, not 16 | 7.8 and 7.7 against 7.4 and 6.4 M/s | kept, at high rates |
| A link stays with the thread that last served it | a quarter of the hedges; p99 209, 254, 195 µs at 5, 6, 7 M/s against 287, 715, 305 | kept |
| Prefetching headers for writing (two ways), and values for writing | 7.40–7.48 M/s with or without | removed |
| Reading from two servers, not four | 6.4 M/s, and no rate tried held the budget (on a smaller cap) | not adopted |

A fixed time of gathering would tax a lightly loaded program for nothing, so it follows the rate of reads on
the link, up to 32 µs.

## Tasks

Waits are polled conditions, so completing a fetch is one store. The first scheduler ran waiting tasks only
when asked. Under a backlog the program's loop spawned 64 queries before it polled, replies sat unread for
up to 5 ms, hedges fired, and the slower mode sustained itself. `spawn` now polls too. Flat out, that took
the p99 from 1.7 ms to about 200 µs, with no clear change of rate.

## From 5 to 8 million

At commit `c35d229` the job held 4 or 5 M/s, as the host allowed, and no function was above 8% of the profile. The guess then was
that only a new design would help, such as handing each key to one thread. That was wrong. The profile was
flat because the same fault was everywhere: cache misses taken one at a time.

| Nanoseconds an object, with this many in flight | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| One line, from DRAM | 244 | 69 | 23 | 11 |
| One line, dirty in another core | 208 | 62 | 18 | 11 |
| Five lines, dirty in another core | 229 | 70 | 30 | 21 |
| One shared line, prefetched for reading and then written | 230 | 129 | 97 | 16 |

A locked instruction waits for every earlier store, so a counter's `fetch_add` after a `memcpy` to cold
memory costs the whole miss. Most hot spots were that.

**Measuring.** Two runs of one binary differ by 15%, which had hidden every gain of a few percent. So a
temporary switch changed the variant every 13 to 110 ms inside one run, and queries were counted for each.
That is good to about 1.5%. It misleads for anything with a buffer behind it: eviction done in one variant's
turn is a gift to the next.

| Change, flat out | Rate | |
|---|---|---|
| Visit a query's resident keys first (`for_each_ready`) | +8 to +11% | kept |
| Wake a task once, for all of its fetches | +3% | kept |
| Prefetch the index line after the home line too | +3% | kept |
| Load resident objects for writing, if the thread has been writing | +2% | kept |
| Prefetch each object's real length, from three bits in its slot | 0 to +1% | kept, for small objects |
| Prefetch every link's state, and every fetch's, at the start of a round | 0 to +2% each | kept |
| Load a query's resident objects again after its wait | +2 to +4% | replaced by the first row |
| Prefetch arrivals, and run the task one round later | 0%, and 8 µs slower | dropped |
| Poll for a reply only after 7/8 of the fastest trip | +1% | kept, at 3/4 |

The first row is the lesson. A query used to stop at its first miss, and in the 60 µs that it waited, other
cores took its hot lines back.

Three changes were judged by the profile alone. A line for each thread in front of a link's queue took
queueing from 3.6% to 0.8%. Installing a reply's objects and then announcing them together took installing
from 3.1% to 1.4%. And the list of fetches had shared a line with the evictor's lock.

## How long to gather

Gathering by the rate of reads alone has a trap. On four cores the rate on a link is low, so packets were
small, so the threads were saturated, so the rate stayed low: 3.2 M/s flat out, and 2 M/s missed the budget
by milliseconds. Now each thread measures how busy it is while it has tasks waiting, and from 30% to 85%
busy its gathering grows to 42 µs. A like machine then did 4.8 M/s, and held 3.

| Longest gathering, at 8 M/s and flat out | p99 at 8 M/s | Flat out |
|---|---|---|
| 32 µs | 174 µs | 0.96 |
| **42 µs** | 173 µs | 1 |
| 56 µs | 182 µs | 0.99 |

Hedging sooner was the obvious cure for a p99 twice the median, and it made things worse. A timer tick takes
about 35 µs from a server 450 times a second. A hedge then finds the other copy's caches cold, and takes the
traffic with it. With plain threads, the p99 was 247, 219 and 188 µs for hedges after 1.5 trips + 15 µs,
2 trips + 50 µs and 2 trips + 150 µs. The last cost the flat-out p99 25 µs, so it is 80.

**A saturated network made itself worse.** With 4,000 heaps on separate machines, packets for each access
went from 1 to 7. A request was forgotten after 10 ms, so its late reply never reached the estimate of the
round trip, and every read was repeated six times. A reply to a forgotten request now doubles the estimate.
In a test with 40 ms of delay, 40 reads had made 280 repeats. The fleet has not been run again.

## How often to look

A round of polling reads each link's state, which another core has just written. Switched inside one run, on Zen 5:

| Change | Flat out | Queries over 120 µs, at 12 M/s and flat out | |
|---|---|---|---|
| A saturated thread polls every 14 µs between spawns, not after each | +4% (+2% on Zen 3) | Slightly more | kept, above two thirds of the longest gathering |
| A link stays with its thread for 4 µs, not 12 to 14 | −1 to −2% | 4.0 to 2.7%; 8.9 to 2.9% | kept |
| Prefetch an index lock three objects ahead, not a reply ahead | +1% (+1.5%) | | kept |
| Skip the prefetch of an object that the thread has just seen | +0.5% (+2%) | | kept |
| The same for the evictor's locks; longer pauses on a busy guard; prefetching values for reading | Under 1% each | | dropped |
| Gathering for 63 µs (Zen 3) | +3% | Four times as many over 200 µs | dropped |

The first two are one lesson: a link was left to a thread that had gone on to other work.

A better policy has little to give. The best fixed choice of objects for this memory would miss 16.2% of the time,
against 17.6%.

## More threads than cores

Hiding latency with many threads is what most programs try first, and it gained nothing. A waiter spins for 60 µs
before it yields, and the reply comes sooner, so each thread used up its time slice alone. Always yielding would hand a
whole slice to any busy neighbour at each miss, and comparing threads with cores fails for pinned or idle threads. So
waiters count themselves on their core, and yield when there are two. Uniform reads of 24 B values, five times the
budget, on 8 cores with no injected delay, in single runs:

| Threads | 6 | 16 | 64 | 256 |
|---|---|---|---|---|
| Spinning | 0.48 M/s, p99 29 µs | | 0.53 M/s, 4,345 µs | |
| Taking turns | 0.49 M/s, 28 µs | 0.90 M/s, 51 µs | 1.96 M/s, 84 µs | 2.58 M/s, 227 µs |

## Who attends a link

[Where a miss waits](miss-latency.md) has since changed some of this: idle threads serve any link, and plain threads have private sockets.
[Keepers' lanes](kept-lanes.md) then replaced the attendants.

Each link stays with one core, and the link's own controller of gathering is gone: only the caller's load decides. That
was tuned on tasks alone. These were switched inside one half-size run on a busy machine, unless they say otherwise.

**Threads that sleep** lost by it, from 5.2 to 3.2 M/s flat out in separate runs. They have no tasks, so they never counted as busy.

| 32 threads on 8 cores, flat out | Rate |
|---|---|
| A link stays with a thread, and reads leave at once | 1 |
| It stays with a core | 1.04 |
| And reads gather for 12 µs for each other waiter on the core | 1.44 |
| And for 24 µs each, up to 42, with a quarter of the patience | 1.58 |
| Any core serves any link at any time, with no gathering | 0.90 |

The variants from 24 µs up were alike, so it is a flat 32 µs while another thread waits on the core. At 3.3 M/s a query
takes 160 µs from when it is due, against 90 flat out. The guess was that waiters spin in front of threads that have just woken. Yielding
on any core that had lately been shared changed nothing, so that was wrong. What remains is probably the kernel's waking and placing of threads.

**A socket for each thread, again.** A send takes 6 µs, and the guess was that this is the socket's lines crossing cores. A
throwaway prototype gave each plain thread links of its own, on the same channels.

| Seven plain threads | Rate | Send | Receive | Unseal and install | Empty poll |
|---|---|---|---|---|---|
| Shared links | 1 | 5.9 µs | 2.7 µs | 1.3 µs | 1.0 µs |
| Their own | 0.97 | 5.8 µs | 2.3 µs | 0.5 µs | 0.7 µs |
| Shared, with half of the threads on the second copies | 1.02 | | | | |
| Their own, likewise | 1.05 | | | | |

The guess was wrong. The send is the kernel's delivery to the server, and no function in it has 1% of the profile. With
shared links, idle threads also make a query's two or three sends side by side. For the same reason `sendmmsg` was not built: it
would save only the entry to the kernel.

**Too few cores.** On two cores the one query thread attended all four links. A packet costs about 8 µs there, so 32 of each 42 µs
went on packets, and it did 0.8 M/s. Two designs were built, and both are kept.

| One query thread | Flat out | Queries over 200 µs at 1.3 M/s |
|---|---|---|
| Four links, gathering for 42 µs | 0.59 | |
| Gathering grows with the links attended, to 84 µs | 1 | 3.8% |
| The background thread takes two links | 1.00 | 0.7% |
| It takes all four, and gathers for 50 µs | 1.43 | 0.9% |
| The same, for 70 µs | 1.45 | 0.8% |

Its gathering is fixed. When it followed the query thread's load, which falls once that thread is relieved, the p99 at 1 M/s was 312 µs in a separate run.

With seven threads, links also clump by chance. A core now takes a link from one that has two more. That alone left the rate as it
was, and took 2.6 µs off the mean query. With the longer gathering it gave 2 to 4%.

## What each heuristic is worth

Each was removed in turn, flat out. A figure is the rate without it, and under 2% is noise.

| Removed | Main job | Dependent batches | Sleeping threads | Plain threads | |
|---|---|---|---|---|---|
| Prefetching a reply's index lines before installing | 0.94 | 0.96 | 0.95 | 1.01 | kept |
| Asking a task only when its watched word has changed | 0.97 | 0.96 | 0.99 | 1.01 | kept |
| Prefetching those words | 0.98 | 1.01 | 0.99 | 1.01 | kept |
| A third of the gathering | 0.95 | 0.94 | 0.99 | 1.01 | kept |
| No poll before 3/4 of the fastest trip | 1.00 | 0.98 | 1.00 | 1.00 | kept |
| A sixteenth of a trip between requests | 1.01 | 1.02 | 0.98 | 0.98 | kept: 4 µs a query at 7 M/s |
| A full request skips that gap | 1.00 | 1.03 | 0.98 | 1.01 | kept, so that a long prefetch leaves whole |
| Prefetching the link's inbox | 1.00 | 1.01 | 1.00 | 1.00 | kept: 1.7 µs a query at 7 M/s |
| Prefetching each link's attendance | 1.01 | 1.01 | 1.01 | 1.02 | kept |
| Looking at others' links only twice in a gathering | 1.00 | 1.02 | 0.97 | 1.00 | deleted |

The last two cover for each other: without both, the main job lost 2%. Hedging, the window and the pacing of scans act only under faults or scans, and were not
tried.

| Added, on the main job | Flat out | |
|---|---|---|
| A busy thread polls only every third of a gathering between spawns (14 µs; 8 µs gave +2.3%) | +3.5% | kept |
| Reads that will gather for over 20 µs are left to the next poll | +2.4% | kept |
| One slot for `recvmmsg` when one reply is due | +1.5%, within the noise | kept |
| 10 to 14 µs more gathering | +2 to +3.6%, and 7 µs a query | not adopted |
| Polling only after the mean of the fastest and the usual trip | 0, and 9 µs a query | not adopted |

## Ordinary code, and its floors

On an idle machine, one run of 2 or 3 s each, at commit 7981a17. Two cores ran at half size.

| | Flat out | p99 | Target |
|---|---|---|---|
| Plain threads | 2.76 M/s | 234 µs at 2 M/s | 2.5 M/s: missed |
| 32 sleeping threads | 6.3 M/s | 305 µs at 4 M/s | 4 M/s: missed |
| Four dependent batches | | 238 µs at 4 M/s, and 216 at 2 | 4 M/s: missed |
| Two cores | 3.35 M/s | 310 µs at 2 M/s, 254 at 1.5 and 171 at 1 | 2 M/s: missed |
| A lone miss | | A median of 12.8 µs, against 8.3 bare | 1.15 times: missed, at 1.54 |

- A plain thread's query takes 39 µs, of which the bare round trip and the injected delay are 18, and each further send about 5. At
  2.5 M/s seven threads would be 90% busy, and the queue for them alone would break the budget.
- The slowest hundredth of dependent batches makes four trips in a row, so each may take under 50 µs. Sent at once, 4 M/s would be
  about 750,000 requests a second, or 7.5 of the client's cores. So they must gather, and there is no time to.
- The lone miss's 4.5 µs were not broken down.

## What is left

Flat out, a query thread's time is about a third hits, a seventh the benchmark's generator and checker, a
quarter the miss path in user space, an eighth the kernel, and a twelfth eviction. A query costs 9 to 11 µs,
against 4 µs in RAM. Half of RAM's rate needs about 7.

On Zen 5, where lines cross between cores faster and the cipher is quicker, the RAM table gains little, probably because its hot keys'
locks bound it, and farheap gains a third to four fifths, as the host allows: 12 to 20 M/s flat out, against 26 to 33.

*Dependent* queries cannot meet the budget this way. They make seven misses in a row at their 99th
percentile, and a miss takes 31 µs with 10 µs injected. On Zen 5 a miss takes 21 µs with no load, and the p99 is already
190 µs at 0.3 M/s. No gathering, no link kept by a thread, and reading from whichever copy is idle each left it as it was
at 2 M/s, or made it worse. *Plain threads* spend about 40 µs on a query, so
seven of them are three quarters busy at 2 M/s, and a slow minute of the host decides the run.
