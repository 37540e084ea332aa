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

A fixed 26 µs of gathering would tax a lightly loaded program for nothing, so the time follows the rate of
reads: 150 µs for each million a second on the link, up to 32 µs.

## Tasks

Waits are polled conditions, so completing a fetch is one store. The first scheduler ran waiting tasks only
when asked. Under a backlog the program's loop spawned 64 queries before it polled, replies sat unread for
up to 5 ms, hedges fired, and the slower mode sustained itself. `spawn` now polls too. Flat out, that took
the p99 from 1.7 ms to about 200 µs, with no clear change of rate.

## Where it stands

The tuning above used 2 s runs, and they flattered it: they held 5 to 7 M/s, but of three 60 s runs at
5 M/s none kept enough of its seconds within the budget. The p99 sits at 150–220 µs over a wide range of
rates, so a small drift of the host decides a run.

Flat out, a query thread's time is about a quarter hits, a sixth the benchmark's own generator and checker, a
quarter the miss path in user space, and a fifth the kernel and cipher. No function is above 8%. What is left
is cache lines crossing cores, so the next step would be a design in which fewer do, such as handing each
key's accesses to one thread.

Two companions cannot be reached this way. *Dependent* queries make seven misses in a row at their 99th
percentile, and a miss takes over 30 µs with 10 µs injected. *Plain threads* spend about 45 µs on a query,
so seven of them are nearly saturated at 2 M/s.
