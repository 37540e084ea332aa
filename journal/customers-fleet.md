# The customer's fleet under faults

## The questions

The pool's counts had been run only with tiny heaps and no disks ([fleet](fleet.md)). Never had 300 programs, 80 servers, data, disks and failures been run together.

1. Do 300 programs on 80 servers in ten racks, with disks and 70% full, save again within 5 s when a rack and the leader are lost together at peak load? Is every shard on two copies again with no operator? Does the pool then survive a power cut with nothing lost?
2. Do 1,000 readers of one published heap all get right answers while servers die and versions change? Does their total rate grow with the servers?

## What one machine leaves open

- A killed process keeps its page cache, so a power cut needs machines that drop what was not synced.
- Eighty servers share one virtual disk, whose syncs set every time. It has room for a twelfth of the data that 80 disks hold.
- The rate of readers cannot grow with the servers while all share 32 cores.

## On one machine

```sh
farheap-bench fleet --racks 10 --disk --coordinators 3 --capacity 128MiB --heap-data 8MiB --crowd 0.7 \
  --rate 3000 --phases crowd,serve,rack,blackout,serve --patience 120s
```

Both runs shared 32 cores with builds, at a load average of 200.

| Run | Rack and leader paused | Every node killed |
|---|---|---|
| 1 | Saves resumed after 4.3 s. Two copies after 14 s. | Saves resumed after 20 s. Healthy after 28 s. The run ended, but its count of wrong answers was cut from the log. |
| 2 | **Failed.** Its 386 processes were confined to 12 cores for part of the time. etcd timed out, the lead changed hands four times, and the benchmark's own status call gave up. | Not reached |

## On 93 virtual machines

Three machines of 2 vCPUs had etcd and a coordinator, 80 of one had a server, and ten of 4 had the programs. Their traffic went through tunnels that use those same cores, with a round trip of at least 2 ms and an MTU of 60,000.
Processors differed by up to a factor of two. So these runs test counts, bytes and faults, and not latency. They took 52 core-hours in all.

### Racks and power cuts

Each server had `--capacity 2GiB` and a disk. Each client machine ran `fleet-load --clients 30 --heap-data 150MiB --rate 0 --seconds 5 --spells 66 --timeout 300s`.
That loaded 181 million objects in 70 to 112 s, and filled 67% of the capacity. The programs then ran flat out, at 350,000 to 480,000 accesses a second, which took all of their cores and about 80% of the servers'.
A rack was lost by cutting it off silently, with the machine of the leader and a member of etcd. A power cut dropped every write that was not synced, on every node but the programs'.

| In this order, in one run | Longest flush, s | Longest query, s | Two copies of every shard, s |
|---|---|---|---|
| No fault | 0.2 | 0.13 | |
| A rack and the leader | 3.6 | 0.19 | 25 |
| A power cut, and that rack returns. Nodes start 7 s later. | 19.4 | 17.4 | 14 after the start |
| Another rack and the leader | 3.3 | 0.56 | |
| A power cut in the middle of that repair. The rack stays away. Nodes start 5 s later. | 19.4 | 16.3 | 29 after the start |
| That rack returns | 0.6 | 0.18 | |
| A third rack and the leader | 4.8 | 0.25 | 33 |

**No answer was wrong, all 180,721,224 objects were right at the end, and no operator was needed.** The 5 s hold in three of three, but with little to spare: 2 s pass before a standby takes over, and a silent server gets up to 3.

What else the logs showed:

- **With no fault, the bulk load left up to 719 of 19,200 shards short of a copy.** The leader called 15 servers slow in two minutes, and replaced them. All were at the limit of their one core, so no replacement was better. [The bug](bugs/bulk-load-gets-servers-replaced-as-slow.md) is open.
- When every server is over half busy, the spreading of reads never settles. The leader stored about 250 records a second, and moved up to 960 shards at once. One client machine made 34,000 accesses a second then, and 41,000 in a lull.
- As servers come back from a power cut, the coordinator that hears more of them takes the lead. It changed hands twice, which cost about 2 s.

### A thousand readers

Thirty-two of the servers had no disks, and the other 58 machines ran `readers-load --data 1GiB`, with 1,000 processes in all. Every byte of every answer was checked.

| Servers with a copy | Flat out, thousands of reads a second | Requests for a query, computed |
|---|---|---|
| 7 | 195, 198, 202 | 5.8 |
| 15 | 196, 185, 203 | 8.0 |
| 28 or 29 | 277, 280, 260 | 9.2 |

**The rate grew only 1.4 times for four times the servers.** A query of 16 keys has about 11 misses, and a wider table splits them into more requests, which is what a server pays for. That allows 2.5 times at best.
The rest is probably the slowest machine, which nearly a third of the queries wait for: one server was 95% busy with 3,400 reads a second, while others were 35% busy with 8,000. Readers ask both copies alike, and do not favour the idler one.

Then, for 150 s at 8 queries a second each, one server lost power, a rack of eight was cut off for 30 s, another server lost power and a third was paused. Two new versions were published meanwhile.
**All 15.5 million answers were right, no call threw, and every reader ended on the newest version.** The longest query took 1.2 s.
