# Figures up to 0.6: the pool

The manual held these figures until release 0.7. Each section names its release and machine.

These are the runs behind [Sizing](../../docs/operating/sizing.md), and the figures of the pool's parts. [Performance](../../docs/performance.md) has those that a program sees.

## One heap at full count

This is one run of [`big-heap`](../methods/benchmarks.md#big-heap) on virtual machines of AMD EPYC, each with 8 vCPUs and 32 GiB. There were 24
servers with `--capacity 29GiB --workers 4`, and the coordinator had `--read-width 12 --scatter-width 12`.

```sh
farheap-bench big-heap --pool ... --objects 2300000000 --cap 18GiB --threads 4 --rate 1e6
```

Their network is a software tunnel with a round trip of 2 to 6 ms, whose speed varies between runs and machines. It limits
the rates and query times below, so those say little about a real network.

| Step | Time | Longest flush | Longest query | A resident access: p99.9, longest |
|---|---|---|---|---|
| Load 147 GB of values, to 83% of the pool | 14.6 min, or 2.6 M puts a second | About 50 s, of a wholly dirty budget | | 0.42 µs, 14 ms |
| The main job flat out, at 1.3 M/s | 60 s | 0.77 s | 0.24 s | 0.38 µs, 6 ms |
| The same at 1 M/s | 60 s | 0.58 s | 0.25 s | 0.40 µs, 8 ms |
| A server with 27.6 GB is destroyed under that load | 146 s until two copies | 0.81 s | 0.83 s | 0.39 µs, 12 ms |
| The process is killed amid writes, and then a second such server is destroyed | 0.84 s to reopen, during the repair | | | |
| Every key is checked, by a scan | 28 min | | | |

No answer was wrong, and no flushed write was lost. The tunnel shares the program's cores at a higher priority, so the longest resident accesses may be
time off the CPU.

| Memory | |
|---|---|
| The program's peak, under a cap of 18 GiB | 15.4 GiB |
| Its budget for each resident object | 115 B, which is 43 B beyond the key and value |
| A server's peak, for each copy of an object | 118 B, against a footprint of 128 B |

## A heap that outgrows its servers

`farheap-bench outgrow --budget 512MiB` loads one heap until it fills 80% of 24 servers of 384 MiB, all on an idle virtual machine with 8 vCPUs. Each figure is one run.

| The heap starts on | Load | Time at under a quarter of the usual rate | Longest 64 puts |
|---|---|---|---|
| Eight servers, the default | 11.3, 10.3, 11.0 s | None | 20, 22, 21 ms |
| All 24 | 11.8 s | None | 24 ms |

A load that takes all of its servers' CPU can still outrun the moves. `big-heap --objects 230000000 --cap 2GiB --threads 4`, on 24 machines of one vCPU and 3 GiB
across tunnels, loaded in 132 and 166 s. Its slowest ten seconds ran at 0.5 and 0.2 M puts a second, against up to 3.

## Many heaps

The coordinator's work follows the numbers of servers and heaps, and not bytes or accesses, so its figures apply as they
are. Each column is one run of [`fleet`](../methods/benchmarks.md#fleet) on an idle machine with 32 vCPUs (Zen 5). Both pools had 300 client
processes, and heaps whose sizes differ up to 16-fold.

```sh
farheap-bench fleet
farheap-bench fleet --servers 256 --heaps 4000 --heap-data 128KiB --capacity 16MiB --rate 20 --seconds 3 \
    --phases balance,idle,serve,kill,kill,kill,join,drain
```

| Measured | Target | 80 servers, 300 heaps | 256 servers, 4,000 heaps |
|---|---|---|---|
| Wrong answers | 0 | 0 | 0 |
| All heaps open at once | 30 s | 0.4 s | 4.5 s |
| Every heap has saved, after the busiest server is killed | 2 s | 0.08 s | 1.08, 1.06, 1.06 s |
| The same saves, with no kill | | 0.03 s | 0.88, 0.94, 0.91 s |
| Everything is on two copies again | | 0.2 s | 1.7, 1.5, 1.7 s |
| Idle CPU of all servers together | | 0.09 cores | 0.32 cores |
| Idle CPU of the coordinator and etcd | | 0.05 cores | 0.08 cores |
| The coordinator's CPU under load | | 0.03 cores | 0.13 cores |
| The coordinator's memory | | 33 MiB | 182 MiB |
| Fullest server over the mean | 1.15 | 1.08 | 1.08 |
| A new server has 80% of the mean | | 1.9 s | 3.4 s |
| A drain ends, with no shard ever short of two copies | | 0.1 s | 2.2 s |
| Space in use before any `PoolFull` | 85% | 97% | 96% and 99%, for a quarter of that fleet |

Packets an access do not rise with the pool: 0.54 with 8 servers and 30 clients, and 0.53 with 80 and 300. An open heap holds 512 KiB of
idle credit, and in a roomy pool a reserve of 4 MiB on each of its servers. Both are recalled before an allocation fails. Allocation slows down meanwhile.

With a machine of one vCPU for each of 80 servers, and 300 clients of `farheap-bench fleet-load` on 80 more, across tunnels:

| Measured | Options | |
|---|---|---|
| Wrong answers | | 0 |
| Longest flush, when a server's machine is destroyed | `--heap-data 8MiB --rate 2000`, five runs | 0.71 to 0.91 s |
| Longest query meanwhile | The same | 0.09 to 0.34 s |
| Throughput of 20, 40 and 80 servers, as a share of linear from 8 | `--rate 0 --heap-data 2MiB --spread 1 --batch 256` | 95%, 90% and 89%, against a target of 85% |

[The journal](../fleet.md#the-runs-on-separate-machines) has those runs in full.

## Width in a full pool

These are real pools of 32 servers of 64 MiB on an idle virtual machine with 8 vCPUs, under load. A heap's width is the number of servers that it reads
from. It should be 4, and the target is a mean of at most 5.

```sh
farheap-bench fleet --servers 32 --capacity 64MiB --clients 10 --spread 4 --heaps 30 --heap-data 6MiB --crowd 0.9 \
    --phases crowd,balance,kill,join,kill,join,kill,join,balance,drain,join,drain,join,balance
```

| Mean width (the widest heap's) | 30 heaps, 90% full | 120 heaps, 83% full |
|---|---|---|
| Just filled, within seconds | 4.6 (14) | 4.0 (7) |
| After three servers were killed and replaced | 4.0 (5) | 4.0 (4) |
| The worst after each of 27 drains, or of 10, each followed by a join | 4.2 (9) | 4.0 (4) |
| At the end | 4.0 (4) | 4.0 (4) |

## Drains

These are from before a drain [pulled from the members that stay](../one-large-server.md#drain): three drains each of `fleet`, under load, on an idle virtual machine with 8 vCPUs.
Each server has one worker. Both pools have `--clients 6 --heaps 30 --spread 4`.

| Measured | Drained, MB/s | The leaver's worker is busy | Targets | The busiest takes |
|---|---|---|---|---|
| `--servers 16 --capacity 1GiB --heap-data 150MiB`, 69% full | 365, 464, 312 | 79%, 85%, 95% | 15 of 15 | 8%, 8%, 9% |
| `--servers 32 --capacity 512MiB --heap-data 140MiB`, crowded to 90% | 328, 358, 333 | 73%, 82%, 79% | 19 to 21 of 31 | 8%, 12%, 8% |

## Failover

These are three runs each of the first release, on a busy shared virtual machine with 32 vCPUs of AMD EPYC, over loopback.

| `farheap-bench repair --data 64MiB` | A flush succeeds after |
|---|---|
| A server is killed | 17 to 49 ms |
| `--pause`: it falls silent | 763 to 768 ms |
| `--kill-leader`: it is killed with the leader | 2.3 to 2.7 s |

## Catching up

These are single runs of [`farheap-bench catch-up`](../methods/benchmarks.md#catch-up) with `--data 2400MiB --cap 192MiB --cores 6 --rate 5e5`: eight servers in four racks, over loopback and on one disk, on 16 vCPUs of
a virtual machine whose other 16 were busy. No answer was wrong.

| Options | Held | Missed | Copied | Target | Longest flush |
|---|---|---|---|---|---|
| None: silent for 2 s | 798 MB | 14 MB | 17 MB | Twice what it missed, plus 5%: 67 MB | 0.86 s |
| `--disk --absence crash` | 797 MB | 13 MB before it began to load | 26 MB | The same: at least 65 MB | 0.09 s |
| `--disk --absence stop --away 0s`: every rack in turn | 6,397 MB | | 113 MB | 10%, and no flush over 5 s | 0.15 s |

## Replication

`farheap-bench write-stream` saves records through the session alone, from one thread to eight
servers. On 32 vCPUs of AMD EPYC, a shared and busy virtual machine, over loopback:

| Options | CPU for each record, both copies | Peak memory |
|---|---|---|
| none: 256 B values in batches of 256 KiB | 0.37 to 0.68 µs, median 0.44 | 6 MiB |
| `--batch 64KiB` | 0.9 to 1.3 µs | |

Over half of that is the kernel, and about a tenth the cipher.

## Servers

All are over loopback, on virtual machines with 32 vCPUs of AMD EPYC. No run had a wrong answer. The hosts' speed
drifts, and tails with it. The journal has the profiles, for
[a read's time](../server-tail.md) and for [many clients](../hot-server.md).

### The store

`farheap-bench server-store` times one worker with 1,600 MiB of the main job's values and no network.
These are the medians of six runs on a Zen 5, while the other cores were busy. A server of two or more workers does not overwrite in place, which takes at least a third longer.

| | |
|---|---|
| Memory for each byte of value | 1.23 B |
| Insert; overwrite; overwrite with a new size | 310; 179; 286 ns |
| Overwrite, with 2 MiB unsaved; in frames of 16 KiB | 180; 253 ns |
| Read, in requests of 1; 5; 32 | 831; 250; 118 ns |
| p99 of the gap between looks for reads, during overwrites; during inserts (two runs) | 4.6 and 15; 12 and 39 µs |

In `main-job --rate 12e6`, a write costs a server 300 to 340 ns in all. The target of 250 is **missed**. The [journal](../server-writes.md) has the profile.

### A server's cores

`farheap-bench server-cores` offers one server of four workers [its share of a large pool](sizing.md#packets-and-bandwidth): 1.5 M reads and 2.7 M writes a second, from 15 clients.
It takes `hot-server`'s options, and reports `busy_cores`, and what the server took as `share_of_reads` and `share_of_writes`. It has been run only at half size, on 16 vCPUs of a busy Zen 5, with
`--rate 7.5e5 --workers 2 --second-workers 1 --cores 4 --background-cores 8 --data 1GiB`, once with 4 clients and nine times for 2 or 3 s with 8. The target there is two cores.

| Clients | Objects in a datagram | Busy cores | Share of reads; of writes | The clients' p99 |
|---|---|---|---|---|
| 4 | 6.6 | 1.37 | 99%; 100% | 110 µs |
| 8 | About 4.5 | 1.72 to 1.92 | 98% or more; 60% to all | 112 to 854 µs in six |

Clients that send fewer objects in a datagram need more cores. With 8 the target is **missed**: only three runs took all the writes. In each, one worker was over 95% busy.

### With a disk

`farheap-bench server-disk` has one worker store 1,600 MiB of the main job's values in `$TMPDIR`, overwrite them `--passes` times, and load them with `--threads` threads. Bytes are those of keys and values.
Each figure is one run, on ext4 on one virtual disk, while other work kept the machine busy. The [journal](../server-disks.md) has more.

| | Result | Target |
|---|---|---|
| The files at their largest, over the stored bytes | 2.32, 2.33, 2.34 | 3 |
| Bytes written, over those saved | 2.12, 2.13, 2.18 | 2.5 |
| Loading with 8 threads, after inserts | 1,585 MB/s, which is 77% of the disk's read rate | Half |
| The same after overwrites | 941 and 840 MB/s, or 56% and 48% | Half: **missed** in one run of two |
| Loading with 1 thread, after overwrites | 350 MB/s | |
| An overwrite, with its log and checkpoints | 483, 484, 515 ns | |
| `main-job --disk --data 3600MiB --rate 7e6`, with eight servers on that one disk | 7.00 M/s, with a p99 of 66 ms and flushes of up to 1.2 s. Without `--disk`, the p99 was then 223 µs. | A p99 of 200 µs, and 1 s: **missed** |

Each sync writes at least 4 KiB, so a program that flushes a few bytes at a time writes more than that ratio says.

### A server that is hot or slow, or has a bad path

The commands are among the [speed targets](../methods/benchmarks.md#speed-targets). The machine is a Zen 3 with 32 vCPUs and nothing else on it, unless a row says otherwise.
Its host kept the senders from their cores for up to 2% of the time in the first row, which lengthens a p99. `hot-server --moves N` opens
twice `--clients`, on two like servers, and half of them send at a time. For `--seconds` those prefer either server. Then, N times, all prefer one and the other in turn.

| Case | Result | Target |
|---|---|---|
| A hot set that moves four times; two runs | Neither server takes over 56% of the reads, and the workers are 83% to 94% busy. After a move's first second, the p99 of a second is 208 µs to 2.0 ms, against 198 to 676 µs for even load. | 1.25 times: **missed** in six moves of eight. 200 µs: **missed** in all. |
| 1,000 clients at 0.7 M requests a second; three runs of 2 s | A p99 of 1,123, 161 and 236 µs, against 117, 112 and 115 for 10. On another such machine, bare sockets had 86 against 101. | 1.25 times: **missed** |
| A server stopped half of the time; one run | From 2 s on, 91% of the rate, and 82% to 95% in single seconds. The longest flush took 0.9 s. | 90%: met on average. 5 s: met. |
| A server's link delayed by 5 ms; one run | From 2 s on, 92% of the rate, and 89% to 94% in single seconds. The longest flush took 0.8 s. | 90%: met on average. 5 s: met. |
| UDP blocked; large datagrams lost; three runs | A miss takes 1.71, 1.84 and 2.01; 1.81, 1.88 and 1.99 times a bare TCP round trip | 2: met in five runs of six |
| [Both servers stop for 100 ms](../overload.md#on-a-real-pool) at up to 70,000 reads a second, which is near their capacity, with 800 clients 3 ms away, on 8 vCPUs of Zen 5 | From the next second, the p99 is 9 to 34 ms | |
| [Both copies are hot](../slow-and-hot-servers.md#on-a-running-pool), and two idle servers join, on a busy Zen 5 | Within 14 s, each of the four has a quarter of the reads | |

[Many light clients](../many-light-clients.md) cost more because each one's state has left the CPU's caches, in the server and in the threads that send for them.

### One hot server

`farheap-bench hot-server` gives each of 1,000 clients its own runtime, heap and sockets, and makes all
of them read from one server with 8 workers. A second server, with 2, holds the other copies. Requests
are open-loop misses of one object, sent by 17 polling threads, with one write-back for every ten.

**This table was measured on version 0.2.0**, whose clients steered only once a queue had formed. Each figure in a list is one run of 3 s, on an idle Zen 5 machine.

| Options | Requests a second | p50, µs | p99, µs | Target |
|---|---|---|---|---|
| (1 M offered) | 1.0 M | 80, 50, 77 | 415, 242, 406 | A p99 of 100 µs: **missed** |
| `--clients 10` | 1.0 M | 26, 25, 26 | 98, 94, 97 | |
| `--rate 5e5` | 0.5 M | 28 | 108 | |
| `--store memcached --rate 5e5` | 0.5 M | 5,300 | 184,000 | |

A request cost a worker 6 to 8 µs, three quarters of it in the kernel, which over loopback also delivers the reply. Eight workers answered
8.0 times as many datagrams as one. Few clients do better than many, because their requests
share datagrams. For a short tail, plan on 60,000 datagrams a second for each worker.

| Option | |
|---|---|
| `--store sockets` | The floor: the same datagrams, echoed with no sealing, store or runtime |
| `--light` | Times one more client, on a core of its own, and runs the same load on bare sockets. `light_p99_to_echo` and `read_p99_to_echo` compare that client, and the time inside the server, [with those](../server-writes.md#a-thousand-heaps). |
| `--faults RULES`, `--stall TIME` | [Network faults](../../docs/internals/fault-injection.md) while the load runs, and one stop of both servers |
| `--rebalance`, `--spare-servers N` | The coordinator may move reads, and N idle servers join. `swaps` and `moves` count its steps. |

The output has `second_p99_us`, `clients`, `requests_per_s`, `p50_us`, `p99_us` and `wrong`, and each server's own rates.
A server's `read_p50_us` and `read_p99_us` are a request's time inside it, interpolated from its
histogram. `senders_stalled` is the share of time for which the sending threads had lost their cores:
above about 0.005, the p99 measures the machine. With fewer CPUs than the options ask for, every part
gets fewer.
