# Where a miss waits

## The problem

Five targets for ordinary code were missed: seven plain threads, a pool of sleeping threads, dependent batches, two cores and a lone
miss. [The miss path](misses.md) had been tuned by its flat-out rate and by profiles, and neither shows waiting.

## Method

A throwaway tracer stamped each read with the TSC when it was sent, when the server took it, when its reply was sealed, when the
client took that, and when it was announced. The server's two stamps rode on the reply. Each wait of a query was charged to the stages of its
last read. A switch changed the variant every 3 to 100 ms in client and servers alike, and each variant had its own histogram.

Figures are from a shared Zen 5 virtual machine whose other cores were compiling, with a cap of 128 to 192 MiB and 21 to 22% misses, where the full job has 19%.
Six identical variants agreed within 3% at the median and 5% at the p90. **Their p99 ran from 366 µs to over 500**, because the host takes a core away for
milliseconds several times a second. So the p99s below show a direction at best, and no target was judged here. Separate 8-core machines were no quieter.

## The trace, before

Mean µs for each query. The way back includes the 10 µs that are injected.

| | Trips | Not yet started | Gathering | Out | Server | Back | Install | Resuming | Own work |
|---|---|---|---|---|---|---|---|---|---|
| Main job, flat out | 1.0 | | 31 | 8 | 7 | 29 | 10 | 13 | 7 |
| Dependent batches, 4 M/s | 2.4 | 1 | 26 | 20 | 5 | 52 | 5 | 8 | 9 |
| 32 sleeping threads, 4 M/s | 1.1 | 24 | 17 | 9 | 3 | 27 | 6 | 41 | 6 |
| Plain threads, 2 M/s | 1.3 | 34 | 1 | 7 | 1 | 22 | 2 | 4 | 8 |
| Two cores, 1.6 M/s | 1.0 | 20 | 34 | 7 | 2 | 26 | 2 | 4 | 4 |
| A lone miss | 1 | | | 6.2 | 0.8 | 6.4 | 0.6 | 0.3 | 0.9 |

## What the kernel can do

Throwaway programs with bare UDP sockets on the same cores.

| One packet to each of four servers, and back | Send, µs | Receive, µs |
|---|---|---|
| Four connected sockets, 64 B | 4.5 | 1.3 |
| The same, 1,200 B | 4.6 | 1.4 |
| One socket, with one `sendmmsg` and one `recvmmsg` | 4.6 | 1.2 |
| farheap under load, with its seal | 4.8 to 6.2 | 1.6 to 3.1 |

Sharing a socket or a system call gains nothing, so neither that nor io_uring was built. No kernel function stands out, and the largest are those that touch lines which the
other end has written. Turning off checksums or fragmentation, pausing between polls, and a private table of descriptors each changed a round trip by less than its drift.

| A bare round trip, with these added in turn | µs |
|---|---|
| Connected sockets at both ends | 9.9 |
| `recvmmsg` and `sendmmsg` | 10.2 |
| An unconnected server | 10.6 |
| Looking for a second request, and `epoll_wait` between looks | 10.7 |
| UDP_GRO, and the arrival stamps that the server's metrics use | 11.1 |

| A model of the job: seven threads with their own sockets, 7 µs of work, 19% misses | M/s | p50, µs | p99, µs |
|---|---|---|---|
| One batch, flat out, four servers | 3.2 | 34 | 77 |
| The same with both copies, so eight servers | 3.7 | 29 | 66 |
| Both copies, at 2.5 M/s | | 30 | 109 |
| Four dependent batches, nearly idle | 0.3 | 58 | 130 |

## Plain threads: private lanes

Plain threads sent 2.0 packets a query on shared links, and would send 2.4 on their own. They were paying for sharing and getting little.
A socket for each thread had lost twice before, and the model says why: it needs the second copies too.

| Flat out, in one run | M/s | Requests a second at the busiest server |
|---|---|---|
| Common links | 2.71 | 83,000 |
| Private links | 2.67 | 98,000 |
| Common links, with half of the threads on second copies | 2.81 | 55,000 |
| **Both** (7a9f0bd) | **2.99** | 63,000 |

Steering did not find that split by itself: it moved about 15%. So each lane steers for itself, and half start from the other copy.
A private link is an ordinary `Link` on another socket of the same channel, so nothing changed in the protocol or the server. Anything
unusual goes to the common links, which keep to the server's window. Against 008a7a5, in turn, and with other changes too: 2.46, 2.23 and 2.15 M/s before, and 2.92, 2.65 and 2.74 after.

**Distance to the floor.** At 22% misses the model makes 3.6 M/s and takes 30 µs, where farheap takes 36. Its server spends 8 µs on a request, against 5.5,
and also stores writes. At 2.5 M/s the threads are 85 to 90% busy on this machine, where the p99 stayed over the budget.

## Who serves a link

A link had one attendant, which ran tasks too. Its replies waited for those tasks, and for each of its timer ticks, while other cores spun.

| Change | Traffic | Before, µs: p50, p90, p99 | After | Flat out |
|---|---|---|---|---|
| Any idle thread serves any link (95dc834) | Two cores, 1.6 M/s | 79, 162, 394 | 69, 114, 198 | −2% |
| | Main job, 9 M/s | 78, 156, 382 | 75, 141, 378 | 0 to +3% |
| | Dependent batches | 140, 235, 395 | 139, 227, 356 | |
| The background thread too, while it is idle | Dependent batches | 143, 267 | 141, 258 | 0 |
| An attendant polls when a reply is likely or a request is due, between tasks too, and announces 12 answers at a time (d21e8ea) | Main job, flat out | 115, 158, 224 | 103, 140, 203 | +2% |
| An idle thread goes back after each packet (8abc177) | Two cores, 2 M/s | 77, 134, 293 | 76, 127, 236 | +1% |
| | Main job, 8 M/s | 85, 279 | 80, 216 | |
| A least gap of 1 µs for each percent that the server is over 30% busy (85d0cd5) | `flat`, 4 M/s | 76, 136 | 78, 137, with 16% fewer packets | |
| | A killed server, 6.5 M/s | 85, 215 | 84, 168 | |
| Gathering grows with the square of the pressure (the same commit) | Dependent batches | 152, 264 | 146, 252 | |

The longest gathering went from 42 to 48 µs with the third change, since it had really been 57: the attendant was always late. The announcements in parts gave 4 µs of that change, and
the timely polls 7. Attendance now binds only busy threads. With it went the patience that each kind of caller had, and the rule for which reads are left to the next poll.

| Tried and dropped | Result |
|---|---|
| All links send on one grid of time, so that a query's reads leave together | 2 µs at equal packets. Arithmetic had promised 9. |
| Looking at the waiting tasks after every spawn | 4 µs, for 2% of the rate |
| Attendants do not help to evict | From −4% to +6% of the rate, and no change in latency |
| A thread stops serving links once its own answer has come | Nothing for plain threads |
| The background thread polls on every turn, idle or not | The main job's p90 went from 156 to 173 µs, as eviction fell to the query threads |
| Shorter eviction turns, on two cores | Nothing at 2 M/s |
| Idle threads' packets do not count as load | Nothing |

## Sleeping threads

**This benchmark misses its budget with no far memory at all.** With `--store ram` at 1 M/s, on four separate machines, the median was 55 to 76 µs and
the p99 188 to 313. At 4 M/s the p99 was 733 to 2,323 µs there, and 246 to 504 here. Here, most of that was the time from when a query is due until its thread runs.
farheap's waiters keep the cores from going idle, which is probably why it can do better.

A sleep and its wake-up cost about 8 µs of CPU, by subtraction. With 8 for the query, 6 for its share of packets and 2.3 for each turn on the core, seven cores are about
90% busy at 4 M/s, and a query queues for its own core twice.

| 32 threads, in one run | At 4 M/s: p50, p90, p99 | Resuming, µs | Flat out, M/s |
|---|---|---|---|
| Waiters take turns, and each serves the links in its turn | 128, 198, 289 | 44 | 5.67 |
| **One that sees that another's answer has come gives way at once** (1c85e52) | **128, 184, 251** | 32 | **6.25** |
| All but one of a core's waiters sleep on a futex, and that one wakes them (45510b0) | 128, 216, 419 | 49 | 5.18 |

The futex was meant to leave only useful threads in the run queue. It adds a wake-up to each query, and its tail was all in resuming. Sleeping on the reply's socket was not built, since a
sleeping round trip takes 69 µs.

With 26 threads the median is about 15 µs lower than with 32, and with 20 the pool cannot keep up. The best p99 seen was 239 to 247 µs, with 26. The target is missed.

## Dependent batches

A tenth of these queries make four trips, so the p99 is about the p90 of those. With no load, bare sockets take 130 µs, which leaves 17 µs a trip for everything else.
At 4 M/s they visit servers 700,000 times a second, and the queries' own work takes 2.6 cores. A packet for each visit would take 4.7 more, of 7, so reads have to gather.

| Design | Result |
|---|---|
| Sent at once | Overloaded, at 3.4 M/s |
| Gathering by load, with any idle core serving (kept) | p50 131 to 150 µs, and p99 314 at best. A trip takes 50 µs: 10 gathering, 10 out, 2 in the server, 20 back, 4 to install and 4 to resume. |
| A task's third and later misses gather for only 8 µs (5050708) | 147, 246 and 451 µs, against 150, 248 and 418 in the same run, at half the cores and servers. It saved 6 µs of gathering a query, and the extra packets took it back. |

A bare trip is 20 µs, and the budget allows about 38. The target is missed, and we see no way to it through kernel sockets.

## Two cores

The background thread spends two thirds of its core on four links' packets, and saves objects with the rest. The query thread is about 60% busy at 2 M/s, so the tail is its own
queue: 50 to 100 µs of a late query pass before it starts. Both designs are in the product: the background thread attends every link, and the query thread serves them when it is idle. Letting
both serve with no attendant gave 64, 108 and 187 µs at 1.6 M/s, but lost 15% flat out. At 2 M/s the p99 was 184 and 253 µs in the calmest runs, and milliseconds in others, for this code and the old alike.

## A lone miss

The kernel's part alone is 1.12 times the bare round trip, in the second table above, because a server cannot use a connected socket for each client and must also watch its streams. Four passes of the cipher,
the server's lookup, and the client's index and install add about 2.3 µs. So the floor of this design is about 1.3.

| Change | Mean, µs | |
|---|---|---|
| Before | 13.44 | |
| An idle worker takes one request, and does not look for a second (de17564) | 13.17 | Kept |
| It looks at its streams only after every eighth look for reads | 13.28 | Not adopted: 1%, and writes would wait |

The ratio is still about 1.4. The bare trip itself ran from 7.1 to 10.4 µs between runs, probably with the host's placing of the cores, so the ratio says little in any one. A connected socket for each busy
channel would save 0.4 µs more, and was measured only with bare sockets.

### The second design: no queue at all

63e0186 has a thread with no tasks seal its request, send it, and spin on that one socket. There is no fetch, inbox, request record, timer or round of the scheduler.
Switched every 256 misses inside one run, its median was 10.3 to 12.2 µs against 11.5 to 14.7, in the nine calm rounds of two runs. It won each of them, by 0.9 to 2.5 µs, and the bare trip was 9.5.

So **the floor of 1.3 was wrong**: this is about 1.15. It is not in the product, because it is not safe as it stands. It needs a fetch in the index, or a late reply could
replace a newer write. It must also hand a late read to the link's timers, and feed the round trip and the load signal that hedges and steering use. We did not find out how much of
the gain survives that, or whether it comes from the queues or from the tighter polling. It is the next thing to try, and `dependent` would gain on each of its trips.

## Wrong guesses

- **That private sockets had been shown useless.** They are, alone. The servers were the limit, and hid the gain.
- **That sleeping threads were slow because of their links.** No rule for gathering or attending took more than about 10 µs off their median.
- **That the main job's links had CPU to give.** No source line of the miss path costs over 6 ns an access. What they had was waiting.
