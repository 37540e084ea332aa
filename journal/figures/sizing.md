# Sizing a pool of 80 servers

This is the calculation behind [Sizing](../../docs/operating/sizing.md), from figures of 0.6 and earlier.

This page works out a pool for 300 programs, each with 48 GB of RAM, a heap of 600 GB and 2 M accesses a
second, on 80 servers in ten racks.

Three coordinators and three etcd members need a core and 1 GB each. With one core between a coordinator
and its etcd, [a failover takes twice as long](../fleet.md#separate-machines).

That pool has never been run whole. Its parts have:

| | Measured | Still extrapolated |
|---|---|---|
| [One program](pool.md#one-heap-at-full-count) | 2.3 billion objects, 143 million of them resident | Values of 256 B in place of 64, dozens of threads, and months of uptime |
| [The pool's counts](pool.md#many-heaps) | 256 servers and 4,000 heaps | That many heaps at full size. Those measured held a few MiB. |
| A server | 38 GB | 5.6 TB, and so the times to repair and drain one |
| The network | Loopback, and tunnels with a round trip of milliseconds | Latency and packet rates on a real one |

## A program's RAM

A remote object costs its program nothing. With 43 B of overhead, an 8 B key and a 256 B value, the
[budget](../../docs/reference/library.md#the-budget) under a limit of 48 GB holds 134 million objects.
[Performance](main-job.md#a-large-budget-and-a-long-life) has the longest calls at that size.

## The pool's RAM

An object costs each of two servers its [footprint](../../docs/internals/server.md#memory). With the main job's values that is 2.51 B for each
byte, and smaller values cost more. `Heap::stats()` gives a program's own figures.

| Extrapolated | | |
|---|---|---|
| Values | 300 × 600 GB | 180 TB |
| Stored | × 2.51 | 452 TB, or 5.6 TB a server |
| Repair headroom | | 1⅛ racks, or nine servers' capacity |
| Least `capacity` | 452 TB ÷ 71 ÷ 94% | 6.8 TB |
| `capacity` that stays under the alert at 85% | 452 TB ÷ 71 ÷ 85% | 7.5 TB |
| The same in four racks | 452 TB ÷ 57.5 ÷ 85% | 9.2 TB |

A heap has 64 shards of 12 GB, and a server 480 copies of shards from 30 heaps.

A heap that grows fast [spreads to more servers](../../docs/internals/coordinator.md#placement) before its own are full. A load that takes all of its servers' CPU can
[outrun those moves](pool.md#a-heap-that-outgrows-its-servers). For such a load, raise the coordinator's
`read_width` and `scatter_width` first.

## Packets and bandwidth

These rest on `farheap-bench main-job --rate 1e6` over loopback, where an access takes 0.20 misses, 0.18 write-backs and 160 bytes, and
on `main-job --cap 96MiB --data 1200MiB --rate 2e6`, where it takes 0.20 packets. Flatter popularity raises them.

A heap reads from four servers and writes to eight, whatever the size of the pool. So a program's
traffic does not change as the pool grows, and a server carries that of 3.75 programs.

| Extrapolated, a second | A program | A server | The pool |
|---|---|---|---|
| Objects read | 0.4 M | 1.5 M | 120 M |
| Objects written, counting both copies | 0.7 M | 2.7 M | 216 M |
| Packets, sent and received | 0.4 M | 1.5 M | 120 M |
| Bytes, sent and received | 2.6 Gbit | 9.6 Gbit | 770 Gbit |

At 4.5 µs a packet, that is 7 cores a server, and the store's writes take one more. Sixteen workers are
then half busy, which [keeps the tail short](pool.md#one-hot-server). A segmented send counts as one packet
here, and loopback never cuts it, so a real network carries more.
Placement evens out bytes and the number of heaps that read from a server, and
[moves reads off a hot one](../mechanisms/coordinator.md#hot-servers).

## Disks

Endurance sets the number of drives, and not space. These figures are extrapolated, and the drives' ratings are assumed. Stripe them, with no redundancy: the other copy is that.
Each must honour a sync.

| For each server | | |
|---|---|---|
| Space | 3 × `capacity` | 23 TB |
| Log | 2.7 M objects a second | 68 TB a day |
| Log and checkpoints | At most 2.5 times that | 170 TB a day, or 2 GB/s |
| Drives that last at three writes a day | 170 TB ÷ 3 | 57 TB |
| RAM beyond the [bound](../../docs/internals/server.md#memory) | | 192 MiB |
| A restart reads | Up to 2.3 × 5.6 TB | 13 TB, or 7 min at 6 GB/s a drive |
| It loads | 17 billion objects, at [1.3 M a second](../../docs/internals/server.md#disks) on each of 16 cores | **14 min** |

Servers load side by side, so the whole pool is back about 15 minutes after its machines are, if loading scales to 16 cores. That [has not been shown](../one-large-server.md#restart). With one drive that reads 2 GB/s, it would take nearly two hours.

In [one run](../real-power-loss.md) on 24 virtual machines with 1 GiB and one worker each, the pool was healthy 6.3 s after they had restarted from a power cut, with nothing lost.
That was 0.3 s after the slowest had loaded. Their speeds differed by twice.

## Repair

Saving resumes once a dead server's 30 records have changed, which does not depend on what it held. Its
5.6 TB are then copied by 50 to 70 servers at once, and the one that takes most sets the time.
Over loopback, `farheap-bench failover --held-gb 30` repairs 0.77 GB/s into each of three servers of four workers, under load.

| Extrapolated | Bytes | At 0.77 GB/s |
|---|---|---|
| The busiest target takes 9.3%, the worst of five measured | 520 GB | 11 min |
| It takes 3.3%, the best | 180 GB | 4 min |

That rate is 6 Gbit/s beside a server's usual traffic. Across tunnels with a round trip of 2 to 6 ms, each of six shards was copied at only 31 MB/s. Until
the repair ends, the death of a second server will probably lose some shards, since 30 heaps have partners
all over the pool. A smaller `scatter_width` makes that less likely, and the repair longer.

## A rolling upgrade

With disks, a rack restarts at once, and its servers [pull only what they missed](../../docs/internals/catching-up.md). Each rack takes about the time to [load a disk](../../docs/operating/sizing.md#disks), and two walks of a server's objects: one before it stops,
to check the other copies' checksums, and one to catch up. That has not been timed at this size.

With no disks, each server is drained before it restarts. The new members pull from the members that stay, all
over the pool. The bytes here come from the real
coordinator among model servers of this size, 84% full: `coordinator_test --gtest_also_run_disabled_tests
--gtest_filter='FleetUpgrade.*'`. The times are extrapolated.

| Over all 80 drains | Bytes | At | Time |
|---|---|---|---|
| Copied, to 25 servers in each drain | 412 TB | | |
| Into the busiest target of each | 43 TB | 0.77 GB/s, as in a repair | 16 h |
| Out of the busiest source of each | 22 TB | The same | 8 h |

So a drain takes 12 minutes, and **the pool's upgrade 16 hours**. [Before 0.7](../one-large-server.md#drain) the leaver was the busiest source, and its cores made that 36 hours.
