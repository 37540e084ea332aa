# Why a thousand clients wait longer than ten

Two targets were missed: a p99 for 1,000 clients within 1.25 times that of ten at 0.7 M requests a second, and a hot set that moves with no
second over 200 µs. Both are still missed. This is where the time goes, and what was tried. Half-size figures are from 16 cores of a busy Zen 5 machine, where
only variants that alternate inside one run can be compared. Full-size ones are from a Zen 3 machine with 32 vCPUs and nothing else on it, whose host was not idle.

## It is not the kernel

The guess was the kernel's state for a thousand sockets. `hot-server --store sockets` sends the same datagrams from the same threads, to workers that only echo.

| p50 and p99, µs | 1,000 clients | 10 clients |
|---|---|---|
| Bare sockets, one run | 19, 86 | 18, 101 |
| farheap, three runs | 55 to 60, 701 to 3,971 | 33 to 34, 219 to 307 |

So the floor of the ratio is 1. Profiles of 500 clients against 8, at half size, give the extra time for each request:

| Where | µs | Of which |
|---|---|---|
| The sending thread, in farheap | 4.1 | Cache misses in two dozen functions, and none over 0.5 |
| The sending thread, in the kernel | 1.9 | The descriptor and the socket |
| The worker, in farheap | 2.0 | The heap's shard, table and index 0.6; its channel and keys 0.3 |
| The worker, in the kernel | 1.2 | Finding the client's socket, which only loopback does on this core |

The keys hardly matter. A sender stands for 59 programs, and finds each one's runtime cold. Each thread is also an open-loop queue, so a few
microseconds more for each request multiply its wait. At full size, a p99 of 609 µs had 448 in the wait for the sender to start the request, and the
server's own p99 was 131. That server's p99 alone is 138 to 201 µs against 75 with ten clients, at 84% busy against 69%. So more senders would not meet the target either.

## The spikes of 20 ms

| Cause | How it was found | Fix |
|---|---|---|
| A miss that opens a socket grows the descriptor table. With threads, the kernel waits for an RCU grace period, and so does every other thread that opens one. | All senders stopped together for 16 to 24 ms, in `open_link` | The table is grown when a heap opens (3dab612) |
| A heartbeat over 1,000 heaps took a worker's core for over 1 ms | A profile by thread | Slices of 20 µs (8be04c1). Its gain was lost in the noise. |
| Any such stall started a storm of repeats | Thousands of requests shed a second, at 85% busy | [overload.md](overload.md) |

At quarter size, on three machines with 8 vCPUs, the worst settled second went from 9.4, 4.2 and 16.4 ms to 3.1, 1.3 and 10.3 between cb3bec4 and 5e559e5, which span the last two.
The first is an artifact of many clients in one process only in its size: any program stalled once for each doubling of its table.

## Three designs

**Fetch the cold state at once** (e09774a, eaf840a; kept). A heap that has not missed for 200 µs keeps a flat list of the 18 places that a miss touches, and
prefetches them together. Its read also leaves at once, however busy the thread, since it has nothing to gather. A worker prefetches the heap while it decrypts.

**Go round queues sooner** (3c4b793; lost). The client hedges at twice the round trip plus 15 µs, not 80. An idle worker stands in after 16 µs, not 35.

| Alternating every 34 ms: p50, p90 and p99, µs | 1,000 clients at 0.7 M | The moving hot set |
|---|---|---|
| Without the first design | 56, 132, 1,004 | 54, 127, 371 |
| With it | 50, 116, 609 | 50, 117, 398 |
| And standing in sooner | 49, 116, 696 | 49, 115, 354 |
| And hedging sooner | 51, 123, 889 | 53, 133, 515 |

These p99s are within the noise of the host's stalls. At half size, the prefetching alone took the p90 from 134 to 101 µs, and sending at once took the p99 from 139 to 124.
Hedges add load to workers that have none to spare, and at 85% busy few are idle to stand in.

**Steer by round trips** (bd03a3f; lost). Equal busy shares need not mean equal waits, as between eight workers and two. So the share followed the difference of
the two mean round trips. It has state, so these are separate runs.

| | By the servers' reports | By round trips |
|---|---|---|
| p99 of 1,000 clients; of 10 | 701 to 3,971; 219 to 307 µs | 1,436; 121 µs, in a quieter minute |
| The two servers' busy shares then | 84% and 77% | 84% and 56% |
| A moving hot set: each move's p99 after its first second | 234, 385, 298, 919; 788, 1,501, 303, 1,125 µs | 681, 345, 328, 713 µs |
| The same with even load | 230; 517 µs | 1,269 µs |

It is no better, and it leaves the load less even, probably because much of a round trip is the sender's own queue.

## What is left

In the moving hot set the load is nearly even in every phase, and the workers are 83% to 94% busy. Even load that never moves has no second under 198 µs
there. So no steering can meet 200 µs on that machine. It takes a cheaper request, or a third server. A request costs such a worker 11 µs, where the
bare echo's whole round trip is 19.
