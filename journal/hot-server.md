# A thousand clients on one server

The target was 1 M single-object requests a second from 1,000 clients on 8 workers, with a p99 of 100
µs. [The manual](figures/pool.md#one-hot-server) has the figures. This is what was in the way, in the order found.
All runs are `farheap-bench hot-server` on shared virtual machines with 32 vCPUs of AMD EPYC.

The machine matters more than any change below. On Zen 3, the server saturated at 0.72 to 0.98 M, and so did
the senders. On an idle Zen 5, that same code (cd028a6) completes 1 M with a p99 of 152 µs.

## The first bottlenecks were in the client

The first run, with 500 clients, had a p99 of 119 ms, and the server was not the cause.

- Every miss kept its runtime's background thread ticking each millisecond, in case nobody polled for
  the reply. Five hundred such threads filled two cores. A waiting miss polls for itself, so it now
  wakes that thread only if it gives up.
- Each client was still touching its 8 MiB budget for the first time. The benchmark now turns every
  cache over before it starts.

## Where a request's time goes

The design's probe had one core answering 217 k requests a second. With the rest of the machine busy,
sealing, and a thousand heaps that do not fit the cache, a worker does 95 to 155 k. A profile of four
saturated workers:

| | Share |
|---|---|
| `sendmmsg`, of which 18 points deliver the packet to the client's socket | 47% |
| `recvmmsg` | 12% |
| OpenSSL, with each channel's two contexts cold | 12% |
| From the request to the object's index entry | 10% |
| Fetching the object, and everything else | 19% |

The fourth line was a chain of five dependent misses. The chain is now shorter, and each step is taken
for a whole batch at once. Even with no cost in user space, the kernel's share would leave eight workers
65% busy at 1 M a second, and queueing at that load already puts the p99 near 100 µs: it is 170 µs at
70% busy. The target needs a cheaper packet (AF_XDP, or a real NIC that takes delivery off the sender's
core) or twice the workers. Clients with one read in flight have nothing to batch.

## Is there a cheaper packet?

With a faster cipher, each batch's channels fetched together, and fewer polls of the streams, the kernel's
share of a saturated worker is 77%, and none of its functions has 2.5%. A bare echo server then tried each
way of calling it: one saturated core, 128 client sockets, 60 B in and 330 B out, on a busy Zen 5 machine.

| Way | µs a request, median of five | Range |
|---|---|---|
| `recvmmsg` and `sendmmsg`, with no IP id (as farheap does) | 4.6 | 4.4–5.3 |
| The same, with an IP id | 4.7 | 4.5–5.2 |
| With arrival stamps, as when metrics are on | 4.8 | 4.6–5.1 |
| With no UDP checksum | 4.7 | 4.4–5.0 |
| `recvmmsg` and `sendto` | 4.7 | 4.5–5.9 |
| `recvfrom` and `sendto` | 5.0 | 4.6–5.8 |
| A connected socket for each client | 5.1 | 4.4–5.8 |
| io_uring, with a multishot receive and provided buffers | 5.5 | 5.0–6.8 |

Nothing beats what was there. A farheap worker on that machine takes about 6.5 µs, so all of its own
work is under a third. Leaving out the IP id was kept for the counter that it shares among cores, which
this probe does not test. Its gain at full size was not measured apart.

The senders are a limit too. At 1 M offered on a Zen 3 machine, their backlog grew to hundreds of
milliseconds while a request's p99 inside the server was 410 to 470 µs. Three sets completed 0.89, 0.91
and 0.98 M, the last on the quietest host. So the benchmark needs more than 32 vCPUs of that kind,
whatever the server does.

## Pooling the workers

On Zen 5 the senders keep up, and the tail is the server's: 110 to 130 µs of a p99 of 134 to 152. Each worker
is a queue of its own, 84% busy, and three quarters of that is the kernel. One queue for eight would in theory
wait a fraction as long. Two ways to come near that were built.

- **Shared sends** (ad1f453). A worker with two or more sealed replies leaves half with an idle one. That needs
  no lock, since a send touches no channel.
- **Standing in** (56f3ca7). Each socket and its channels have one lock, held until the replies are sealed. An idle
  worker takes a turn at a socket that nobody has looked at lately.

Helping eagerly made things worse. With the whole machine, at 1 M, twice each:

| | p50, µs | p99, µs | Workers busy |
|---|---|---|---|
| Neither | 28, 29 | 134, 150 | 84%, 85% |
| Shared sends | 45, 34 | 572, 165 | 94%, 93% |
| Standing in after 10 µs | 38, 37 | 163, 163 | 97%, 96% |
| Shared sends, and standing in after 20 µs | 41, 40 | 191, 213 | 95%, 96% |

The likely reason is that a helper fetches the socket, the channel and the buffers from another core's cache,
and the owner then fetches them back. That uses up the idle time which kept the queues short. So both were tried
again for deep queues only. These are five alternating runs each of `--clients 250 --rate 6.6e5 --workers 5 --cores 9`, on
half of the machine while the other half was busy, with a fixed rate of 132,000 a second for each worker.

| | p99, µs: median | Range | p99 in the server: median |
|---|---|---|---|
| Neither | 359 | 202 to 385 | 208 |
| Shared sends, of six or more | 263 | 150 to 404 | 149 |
| Standing in after 35 µs | 177 | 151 to 318 | 126 |
| Both | 188 | 146 to 154,000 | 134 |

Standing in was kept alone. It also covers a worker that an interrupt, a heartbeat or a page fault has stopped,
unless that happens while it holds the lock. Shared sends did help a few heavy clients: with five, the p99 was 66 to 90 µs
against 88 to 148.

The final runs at full size had p99s of 242 to 415 µs, far above the table's "neither" of 40 minutes before. The host
was slower by then: with ten clients the p99 had gone from 71 to 97 µs, and a lone worker, which has nobody to
stand in, was 95% busy at 2.2 M objects a second, where it had been 81% to 84% at 2.8 M. Alternating runs at
full size, later still, show that the host was the cause. They show no loss from standing in, and too little to claim a gain
at this size, where nobody is idle.

| | p99, µs | p99 in the server |
|---|---|---|
| Standing in after 35 µs | 19,500, 433, 379 | 383, 263, 355 |
| Neither | 583, 523 | 446, 422 |
| cd028a6 | 1,931 | 251 |

## The senders hid the scaling

With four heavy clients, eight workers did 4.8 times as much as one, and half of them were half idle. A profile
found the senders searching for a free fetch. A client with 8 MiB has 320, and its threads had 352 misses
waiting. The benchmark now gives a heavy client 128 MiB (912b727), so that figure is not comparable with later ones.

A thread that sends for many heaps also polled all of their sockets after every spawn, so late replies slowed it
until it fell behind for good. It now waits 4 µs for each further heap (a8cdfb7). Four saturated senders made 0.49 and
0.48 M requests a second with that commit, and 0.44 and 0.47 M without.

## Overload moved to the second copy

A saturated server's clients shed half of their reads to the other copy and hedged the rest, whatever that copy
could take. Now a loaded second copy is spared most of what is shed, and a server that reports a queue gets up to 1 ms
longer before a hedge (f4bc75a). Three workers, with one for the second copies, were offered 0.8 M requests a second:

| Two runs each | Completed | p99 | Objects from the hot server |
|---|---|---|---|
| Without | 0.72, 0.66 M | Falls behind | 0.49, 0.42 M |
| With | 0.80, 0.80 M | 1.3, 2.5 ms | 0.70, 0.69 M |

## A window alone does not steer

The design has replies carry a window. A client that sends a thousand requests a second never has two
in flight, so no window binds it, and a thousand such clients still queue for milliseconds. Two things
were added.

**A proportional load signal.** A client sends reads to the other copy with a probability that rises
with the server's queue, up to a half. Leaving a loaded server for a fixed time was rejected on paper:
all clients would leave and return together. The first version threw its dice by key, which cut each
request of 32 objects up (13 objects a datagram). It now throws by time.

**Light clients first.** Receiving costs a quarter of answering, so an overloaded worker empties its
socket into two queues. Round-robin among clients would not help, because a light client would wait for
a whole round of greedy ones that each have one request queued. A virtual clock for each client decides
the queue instead. At twice the capacity the light client's p99 was 217 µs with turns of eight
requests, and 107 µs with six, on different machines.

It works less well just below saturation. Ordinary clients then count as light too, and a stall of a
few milliseconds is followed by hedges that lengthen the queue. At 93% busy the light client's p99 was
732 µs, and the others' 8 ms.

## Polling on a shared core

A worker that polled for 2 ms after each read made every miss take 3 to 6 ms on two cores. Comparing
its CPU time with the time awake did not detect that, because its rivals were mostly asleep. It now
yields after 30 µs without work, and counts its preemptions. One bad check turned out to be too little
evidence: a heartbeat that lists hundreds of heaps takes the core for milliseconds, and a busy worker
then stopped polling. It takes two in a row.

## Repair against writes

Each worker first ran four fills, each always with a page in flight. Streams take equal turns, so the
owner's writes got a fifth of the worker, and a flush took 4.4 s. Fills were also dealt out once, so
those on the worker with the reads finished last. Now any idle worker claims a fill for one page, and a
page is decoded as it is merged. `failover --held-gb 1.2` on 16 cores went from 4.6 s to 2.9 s, and its
worst flush to 1.9 s. On 32 cores, `--held-gb 6` repaired 7.6 GB in 4.2 s with no flush over 0.4 s.

## The worse runs

One set ran on a host that kept the vCPUs waiting for about 4% of the time. Its tails say little about
the server, and its rates are about a fifth lower. It is also the only full-size set since the lookups
were batched, so that change has no measured gain at full size.

| Options | Requests a second | p50 | p99 |
|---|---|---|---|
| (1 M offered) | 0.81 M | overloaded | overloaded |
| `--rate 5e5` | 0.5 M | 45 µs | 3.7 ms |
| `--rate 5e5 --clients 10` | 0.5 M | 33 µs | 1.8 ms |
| `--rate 5e5 --store memcached` | 0.47 M | overloaded | overloaded |
| `--rate 2.5e5` | 0.25 M | 33 µs | 2.1 ms |
| `--rate 2.5e5 --clients 10` | 0.25 M | 27 µs | 1.9 ms |
| `--rate 2.5e5 --store memcached` | 0.25 M | 67 µs | 3.4 ms |

The one-worker figures for scaling (0.10 M datagrams, and 0.68 M objects with heavy clients) come from
this set, and the eight-worker figures from a quiet one, which flatters both ratios. Against the best
single worker seen anywhere, 0.155 M, eight workers give 6.2 times.

## AF_XDP

A probe measured it across one veth pair, on a busy host, as medians of seven.

| | Sockets | AF_XDP | AF_XDP behind a bridge |
|---|---|---|---|
| A request's CPU in the server | 6.3 µs | 3.6 µs | 6.1 µs |
| p99 of seven round trips in a row, with no injected delay | 175 µs | 111 µs, with it on both sides | |

Over its runs a request was 1.6 to 1.9 times cheaper. But it needs privileges, and the gain is gone behind a bridge,
which is where containers live. It was not adopted.

## Steering before a queue forms

Tuning one server had stopped paying, while the second copy's cores sat idle. Clients moved at most half of their reads there,
in proportion to a queue. So the queue had to stay for the reads to stay away.

Replies now also say how busy the worker has been, in a last byte that old clients ignore. A client keeps a share for each pair of
servers, and integrates the difference of their loads into it, so the share holds when that difference is gone. A report
is about 10 ms old, and moving the whole share can change the difference by 2.6 or more. By that arithmetic 8 shares a second is safely short of
swinging, and a test with 1,000 modelled clients agrees. The dice had been thrown by the clock alone, so that all clients on a host threw alike. Each
heap now has its own.

A heap whose misses share packets ignores the new signal. Its packets are set by its gathering, so spreading its reads would add
packets and relieve nobody. The main job sends about 0.10 packets an access flat out, as before.

The same share leaves a path whose round trip is much longer than the other's. At first, whenever the fast copy stalled for a moment,
new reads fell back on the slow one and waited 5 ms. They now stay, until they are late.

`hot-server --moves` spreads a load evenly over two servers, and then has all senders prefer one and the other in turn. One run each:

| Clients, workers on each server, and rate | Machine | p99 of each second, even | The same after each move | The busier server's share of reads |
|---|---|---|---|---|
| About 150, 2, 0.32 M | Half of a busy one | 208, 190, 138 µs | 817, 163, 167; 354, 155, 194 | 51%; 53% |
| About 1,000, 4, 0.65 M | Idle | 151, 147, 217 µs | 30,298, 19,991, 219; 208, 142, 155; 1,235, 1,300, 14,960 | 50%; 55%; 51% |

The load goes where it should in every phase. The small run meets the target, at 1.09 times the even p99, and the full one misses it in
two moves of three. Its workers were 75% to 91% busy, and its senders had lost their cores for 1.8% of the time, where 0.5% spoils a p99.
The spikes were [explained later](many-light-clients.md). A server's capacity was not measured apart: the rates assume 125,000
requests a second for each worker.

Steering does not help `hot-server --rate 7e5`, whose second server has two workers and takes a sixth of the reads. The p99 was 252 µs with 1,000
clients and 112 with 10, against a target of 1.25 times.

**A slow server** is left by reads through hedges and steering, and the coordinator may replace it. The half-size main job, flat out on
an idle machine, one run each:

| The busiest server | Thousands of queries in each second; the fault starts in the fourth | Longest query | Longest flush |
|---|---|---|---|
| Stopped for 50 ms in every 100 | 832, 830, 833, 683, 597, 769, 759, 784, 764 | 66 ms | 1.1 s |
| Delayed by 5 ms | 742, 735, 765, 631, 655, 684, 695, 684, 715 | 9 ms | 0.7 s |

After 2 s both keep 91% or more, against a target of 90%.

## The full set of runs at 4cc6cde

These predate steering by load. Each figure in a list is one `hot-server` run of 3 s, on an idle Zen 5 machine with 32 vCPUs. The host's speed
drifted: the same program's p99 varied threefold within a minute.

| Options | Requests a second | p50, µs | p99, µs | Target |
|---|---|---|---|---|
| (1 M offered) | 1.0 M, of which 2% to 10% went to the second server | 80, 50, 77 | 415, 242, 406 | A p99 of 100 µs: **missed** |
| `--clients 10` | 1.0 M | 26, 25, 26 | 98, 94, 97 | 1,000 clients within 1.5 times this: **missed**, at 4 times |
| `--rate 8e5` | 0.8 M | 43 | 185 | |
| `--rate 5e5` | 0.5 M | 28 | 108 | |
| `--rate 1.3e6` | 1.3 M, of which 14% went to the second server | 162 | 2,993 | |
| `--workers 1` | 0.29 M, two thirds of them on the second server | overloaded | overloaded | |
| `--store memcached` | 0.56 M | overloaded | overloaded | |
| `--store memcached --rate 5e5` | 0.5 M | 5,300 | 184,000 | |

**The limit is the server, and not the senders.** At 1 M its workers are 94% to 98% busy, and a request's p99
inside it is 213 to 406 µs. A request costs a worker 6 to 8 µs. Three quarters of that is in the kernel, which
over loopback also delivers the reply. Ten clients do better because three of their requests in ten share
a datagram with another. Two later runs at 1 M had p99s of 379 µs and 19.5 ms. The best at that rate, 134 µs, came
from an earlier build at an hour when the host was faster. For a short tail, plan on 60,000 datagrams a second for each worker.

| Question | Options | Result | Target |
|---|---|---|---|
| Do workers scale? | `--clients 200 --rate 3e6 --writes 0 --data 128MiB`, with 1 and 8 | 0.14 M datagrams a second, and 1.15 M: 8.0 times. In objects, 5.5 times, where the eight had all that was offered. | 6: met in datagrams |
| With one shard, and 4 clients sending 90%? | `--clients 200 --rate 1e7 --writes 0 --shards 1 --heavy 4 --second-workers 1 --data 128MiB --cores 22 --background-cores 1`, with 1 and 8 | 1.07 and 0.74 M objects a second, against 6.1 and 5.7 M: 5.7 and 7.8 times. In datagrams, 9.1 and 7.2. | 6: met, but for one pair in objects |
| Large requests on one worker? | `--workers 1 --clients 8 --objects 32 --rate 3e4 --writes 1.8` | 2.23, 2.22 and 1.88 M objects a second, of which 0.96 M are reads. The writers fell behind. | 2 M: met in two runs of three |
| Twice the capacity? | `--workers 1 --second-workers 1 --clients 200 --light --rate 3.4e5 --data 128MiB` | Every request is answered, a third of them by the other copy. The worker answers 0.24, 0.23 and 0.21 M, in 0.14, 0.16 and 0.12 M datagrams beside its writes. | 90% of the first row's datagrams: met in two runs of three (94%, 109%, 84%) |
| A light client meanwhile? | The same | p99 154, 98 and 193 µs | 200 µs: met |

A client's waiting misses share datagrams, so a server that falls behind answers more objects in each. That
flatters the lone worker when scaling is counted in objects.

`farheap-bench hot-server --clients 1 --cores 4 --workers 1 --objects 8 --rate 4e4 --writes 0.5` gives
one worker about what it gets in the main job at 5 M/s, with 160,000 writes a second. From a request's
arrival in the kernel to the end of its reply's send, the p50 was 6 to 13 µs and the p99 20 to 65 µs, in four
runs. Three of them lasted 1 s, with `--data 32MiB`. These machines' timer interrupts alone take about 35 µs, over 400 times a
second.

## On separate machines

These runs, at 30e7e9c, ask where the load goes. Each server had one worker on a virtual machine of its own, with 6 vCPUs of AMD EPYC,
and each client machine had 4. The network was a software tunnel, in which a read takes 2 to 6 ms and speeds vary between machines, so the
microsecond targets cannot be judged. The client was a small program written for the purpose, not the main job. It read values of 64 B, evicted
them again, and checked each. Ten times a second, each process also wrote a burst, flushed it and read it back. No answer was wrong, and no call threw.
Shares are of `farheap_server_objects_read_total`, sampled each second. Each row is one run, and percentiles are rounded up by as much as 19%.

**A hot server.** Twelve machines held 2,016 heaps, each with its own runtime, on two servers with `--read-width=1`. At first 1,129 preferred server A,
and 887 server B. Single reads came at random times, from all heaps and then only from those of one server, for 6 s each. Flat out, the two
completed 101,000 a second, hedges and shedding included. So 66,000 is about 1.3 times what one serves, though one was not measured alone.

| 66,000 reads a second, from | B's share, `--rebalance=false` | p99 of each second, ms | B's share, rebalancing | p99 of each second, ms |
|---|---|---|---|---|
| All heaps | 53% | 33 to 1,247 | 56% | 110 to 1,247 |
| Those that prefer A | 62% | 19 to 185 | 55% | 66 to 371 |
| Those that prefer B | 56% | 23 to 66 | 71% | 23 to 185 |
| Those that prefer A | 59% | 66 to 262 | 60% | 14 to 93 |

Both servers shared the load from the first second of every move, and the offered rate was served. With rebalancing, the coordinator also swapped
preferred copies, for a net 105 heaps. Reads leaned to B even in a nearly idle pool, probably because A's path was slower: A also got few reads in the runs below. So
the row for B is the real test, and in its worst second B still had 76%.

The tails are bad, and worst with the load spread evenly, which came first, straight after a step up from 12,000 a second. For up to 6 s on end both
servers were over half busy and shed requests, answering and shedding together up to 3.5 times as many as were offered, and a read took up to 2 s. That looks like hedges and repeats
feeding an overload, as [it was](overload.md). With such a baseline, the ratio of the p99s says nothing.
In the earlier ramp to flat out, at 72,000 a second, the coordinator also called A slow, though it had no fault. With no third server, it kept its shards.

**A slow server.** Four machines each read one heap of 500,000 keys flat out, in 64 concurrent queries of 16 keys, from four servers with default settings.
One server had the fault for 14 or 15 s.

| Fault | Its share of reads: before, first 2 s, then | Thousands of queries a second, the same | Kept after 2 s | Longest query, flush | The coordinator |
|---|---|---|---|---|---|
| Stopped for 50 ms in every 100 | 38%, 26%, 0.1% | 81, 66, 85 | 104% | 26 ms, 48 ms | Called it slow after 1.8 s |
| 5 ms added to what it sends | 19%, 2.5%, 2.0% | 85, 70, 77 | 90% | 21 ms, 20 ms | Kept it. Reads were back within 2 s of the end. |
| 40 ms added, 12 s after that | 33%, 1.1%, 0% | 86, 51, 74 | 86% | 57 ms, 50 ms | Called it slow after 1.3 s |

The last misses the 90%. The rate stayed at 75 once the delay was lifted, with the server still avoided, so the loss is that of running on the
other three. These queries are bound by round trips, and with no fault their rate varied from 75 to 95 from one second to another.
