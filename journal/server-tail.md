# What a read waits for in a server

A query has 200 µs, and asks about two servers. One of the main job's servers answers 35,000 requests a
second on one core, and stores a burst of several hundred thousand records at each flush. Figures are
from shared virtual machines with 32 vCPUs of AMD EPYC, over loopback.

## Seeing it

The server's only measure was its time in gaps of over 50 µs, which said that all was well. It now has
the kernel stamp each request, and counts the time until its reply has been sent (commit `905e847`).
For this work a temporary probe also timed every step between two looks for reads.

The job was `main-job --cores 4 --servers 2 --cap 128MiB --data 1200MiB --rate 1.25e6
--coordinator-flags=--read-width=1`, which gives one server about the load that it has in the full job
at 5 M/s. Other cores were compiling, and whole runs were often twice as slow as these.

| Step | Mean at first | |
|---|---|---|
| Receive, open, look up 7 objects, seal | 4.1 µs | |
| Send | 4.9 µs | All in the kernel, with no function over 2% |
| A look that finds nothing | 0.5 µs | |
| Receive 16 KiB of a stream | 3.2 µs | Over 5 µs one time in six |
| Decrypt it | 4.3 µs | |
| Apply 24 writes | 5.5 µs | |

The last three ran with no look between them. A request's time was 10 µs at the median, 37 to 51 µs at
the 99th percentile, and 60 to 94 µs at the 99.9th.

## The wrong guess: that the tail was ours

A worker now looks between all those steps, and between the stages of a run, where the look also gives
the stage's prefetches time to arrive. It starts no step just before a reply's injected delay ends. The
p99 went from 41–51 µs to 38–40 µs in adjacent runs, which was far less than expected.

Every kind of step had a few hundred instances of over 15 µs, in proportion to its total time. A loop
that only reads the clock showed why:

| Gaps of over | A second | Chance that an arrival waits so long |
|---|---|---|
| 10 µs | 462 | 1.15% |
| 20 µs | 401 | 0.70% |
| 30 µs | 310 | 0.34% |
| 60 µs | 5 | 0.03% |

The guest's timer accounts for 250 a second, and the rest are presumably the host's. So on this machine
a server that did nothing else would have a p99 of 23 µs or more, before any queue behind the gap. Leaving
out the 3% of requests that met a gap of over 22 µs, ours has a p99 of 19.5 µs and a p99.9 of 30 µs. The
aim of 25 µs for all requests is missed. A tickless kernel is the next thing to try.

At 3 M/s on the same two servers, where a request has 20 objects, the gain is plainer: the p90 went from
44–50 µs to 19–28 µs, and the p99 from 130–149 µs to 59–150 µs. That pair includes a faster cipher.

## Reads against writes

| Rule | What happened |
|---|---|
| One look, then one step | A write's share depended on how long its steps were, so shorter steps would starve it |
| Work gets a third of the time that the last look took (`6c5c1ac`) | It got its share just when a queue had formed. At 79% busy, the p99 in the server was 133 µs. |
| Reads first for 1 ms, then work gets a sixth (`b2a7389`) | 74 µs at 78% busy, in the one quiet pair of three. But a worker that reads saturated stored only 175,000 records a second. |
| The same with a quarter, and the millisecond runs only while work waits | Kept |

A flush at high rates is bound by the servers that also answer reads, so a write's cost matters too.
Three stalls were found in a profile: the top cell of the index was never prefetched, each write took its
table's lock and so waited for the stores of the one before, and the tail's old end was cold. Fixing
them took the store's samples from 1,840 to 1,280, with the cipher's at 144 and 130. `server-store`
shows no clear change, because its 16 shards stay in the cache. What remains is mostly page walks.

Reading 32 KiB of a stream at a time, not 16, saved about a fifth of the stream's time, and made no
difference to the p99.

A long frame has left the nearest caches by the time that it is whole, so the writer now fetches 2 KiB ahead in it.
It also looks for reads every 4 µs, not 2 (7467fd1). Beside 1.6 M reads a second, in requests of 32, one worker then
stored 1.54 and 1.62 M writes a second, against 1.08 and 1.11 M without. At the main job's load, a request's p99 in
the server was 15 to 18 µs either way. The two changes were not measured apart.

Listing a leaf of 200 objects for a repair took 15 to 30 µs. With a quarter of a leaf at a time, a
source's slices of over 15 µs fell from 4,300–5,200 to 130 in two seconds.

## Fresh memory

With a server killed at 2 M/s, 7 seconds of 15 missed the budget, and in a rolling restart 62 of 81. A
thread touched huge pages ahead of need, but on a server with one core it could only take the worker's.

| First touch | Time |
|---|---|
| A huge page that the host has backed | 65 µs |
| One that it has not | 5.5 ms, and up to 30 ms with six threads at it |
| A small page that the host has backed | 2 µs |
| One that it has not | About 11 µs, going by the huge page's 512 |

The kernel here does not preempt the fault. It also ran under `MADV_POPULATE_WRITE`, which holds the
lock on the process's mappings, so a worker on another core could wait for it in `malloc`.

| Option | Why not |
|---|---|
| Touch the repair's headroom while idle | An eighth or more of the pool, which takes it over 2.6 B for each byte |
| A thread at idle priority | A polling worker yields to it, and then cannot get the core back |
| Small pages everywhere | A dependent miss takes 452 ns against 262–335, and backed memory fills at 1.7 GB/s against 18 |
| Small pages, collapsed later | The collapse touches a huge page too |
| Choosing for each 2 MiB with `madvise` | A large server would run into the limit on mappings |

Only the third was measured. The range now has a half of each kind. A worker with readers grows the
store from the small half, one page between looks, and everyone else from the huge half, by a plain
write. The first runs after that had no bad second in 15, and none in 56. A second pair had none in 15
and none in 62. `failover --held-gb 30` repaired in 27.6 and 24.0 s, where it had taken 68, and its longest
read was 5.3 and 6.5 ms, where it had been 48. The old figures are from a busy machine with two cores a
server, and the new from an idle one with four, after other changes too. In the first of the new runs the
host was slow, and 18 seconds of 30 missed the query budget.

The cost is that a store which grows while it is read stays in small pages. A worker whose reads begin
during a huge page's fault still makes them wait for it once, which is the likely cause of the longest
reads in `failover`.

## Not done

- A heartbeat takes a worker's core for 0.4 ms with 500 heaps, four times a second. That shows in the
  p99.9 of a server with one core and many heaps.
- A stream's `send` and `recv` sometimes take over 15 µs, and cannot be cut up.
