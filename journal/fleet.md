# The fleet: what broke at 4,000 heaps

Figures are from `farheap-bench fleet` on 32 vCPUs of AMD EPYC, a shared virtual machine, over loopback.
Other work kept half of the CPUs busy throughout. Most are single runs.

## The problem

Every mechanism had been timed with one client. Eighty servers with 300 heaps met every target in the
first run. Opening 1,500 or 4,000 heaps at once collapsed twice, both times because waiting made work.

## Waiting threads starved what they waited for

With 1,500 heaps on 16 CPUs, opens timed out after 30 s, and the coordinator logged abandoned handshakes.
The first guess was its one thread doing TLS. A profile at 800 heaps put the coordinator at 5% of the CPU
time, and the threads that were waiting for it at 49%: each woke every 2 ms to look. They now sleep for up
to 3% of the time already waited, unless a read is due (0dba89c). The 1,500 then opened in 13 s, and those
threads took 9%.

## Failure detection turned overload into repair

The benchmark then gave the coordinator two CPUs of its own, as a real pool would, and 4,000 heaps that had
opened in 11 to 13 s stopped opening at all. The likely reason is that a starved coordinator had been
admitting heaps slowly. A quick one let 32,000 connections reach the servers together. Owners complained of
every server that was 250 ms late. Within 50 s the leader had declared a server silent 154 times. Each
verdict set off repairs, with more connections and records, and the leader's core never came free.

| Option | |
|---|---|
| Longer timeouts for everyone | Not built. It moves the threshold, and slows every real failover. |
| A limit on the rate of opens | Not built. It cures this trigger, but not a burst of flushes, which draws the same complaints. |
| Doubt complaints when they cover much of the pool | Chosen (3c368d0). Two runs opened in 6.7 and 7.5 s. In the first 35 s of the one whose log was read, no living server was condemned. |

Real failures are local, and overload is everywhere. So when a quarter of the servers, and at least 24,
have drawn complaints, the leader stops letting them hasten a verdict, and answers them without the record.
A closed port is still believed at once, and silence after 3 s. The price is that during an overload a
silent server costs 3 s instead of 0.75 s, and a cut between one owner and one server 20 s instead of 2 s.

## A repair went to too few servers

A repair of terabytes lasts as long as its busiest target. Placement counted incoming bytes twice, which
looked enough in a pool of 14. Among 80, the emptiest servers drew shards until they had caught up.

| Weight of incoming bytes | Targets, in three kills | The busiest one's share |
|---|---|---|
| 2 | 26, 36, 44 | 8.3%, 8.9%, 10.2% |
| 17 (1ef7bb0) | 51, 56, 57 | 6.7%, 9.3%, 4.5% |

The gain is modest, and an even spread would be 1.3%. A heap keeps its width, so its shards can go to only
four servers, and the largest heaps set the floor.

## Wrong leads

**A new server took no share among 256.** The balancer was suspected. The clients' UDP sockets, one for each
heap and server, had taken all 28,232 local ports, and the server could not start. With more ports it takes
its share. The benchmark now says when its new server has ended.

**Saving resumed after 4.3 s**, and in another run 1.6 s. Most of that is the measurement: 4,000 flushes at
one instant take 1.4 s on this machine with no failure at all. The benchmark now reports both.

## A full pool never fell quiet

One run ended in `Unavailable` while 4,000 heaps read their objects back, and the coordinator was losing
handshakes. Clients redialling a slow leader were the suspects, and they were only a symptom. What mattered
was that the run had just filled the pool.

A quarter of the fleet on four CPUs shows it every time: the first release does not finish `--phases fill`
in 110 s. The profile had servers and sessions passing small frames, with no read or write among them.
A server that gave less credit than was wanted was asked again after 5 ms. An idle session set no timer for
that, and asked only when something else woke it. But each answer woke it, and by then its other servers'
5 ms were up. So once answers were slow, a session with eight servers went round for ever, and thousands of
them kept the answers slow. The simulator shows it with one idle owner and 50 ms of latency.

The pause now doubles while a server gives nothing more, and is never less than the last round trip (c90e828).
The same run fills 96% to 99% of the pool. Its last round still took 80 s at first, because the leader wanted
refusals under a second apart before it would say `PoolFull`, and starved owners could not manage that.

## Lateness made work

Saving resumed in 1.7 and 2.06 s after a kill, and 1.4 s of that was the 4,000 flushes alone. Each late link
added to the load that had made it late.

| For each of 32,000 links | Now (18bb758) |
|---|---|
| A ping after 25 ms, which queued behind the very write that was late | Only behind scans and agent calls, which it can overtake |
| A bare watermark 20 ms after the save, while other heaps' writes still waited | After eight round trips, up to 1 s |
| A complaint every 250 ms | Every 700 ms once the leader says that the pool is overloaded |

They were changed together. The next three kills took 1.0 to 1.4 s on half the CPUs, which looked like a cure.
Thirteen later ones took 1.8 to 3.6 s, and six of the first release between them 1.2 to 2.7 s. Other work shared
those CPUs, and the runs with no kill varied fourfold. So no gain is shown, and a loss is not ruled out. It needs
alternating runs on a quiet machine. Three kills of 4cc6cde on a quiet one took 1.06 to 1.08 s, against 0.9 s with
no kill. The first release was not run beside them.

One of the kills before cd38f78 stopped saves for 28 s, with the leader losing handshakes for 12 s of it. The
likely cause: it counted complaints only at its next tick, and until then gave each a review and a record. Short
of CPU, it fell 4 s behind, and every owner redialled it. It now counts them as they come, and an owner gives
its only coordinator 8 s. That did not recur in the 13 kills, which is too few to call it gone. Owners that have
several coordinators still move on after 1 to 4 s.

## Separate machines

Throughput at 80 servers was 69% of ten times that at 8, with the same packets an access. The control was
to run ten unrelated pools of 8 on the same machines at once. They did no better than the one pool, so
the baseline had flattered: it was one pair of machines, the fastest, with the others idle.

A destroyed machine first stopped saves for 1.9 s, though its servers were condemned in under 0.8 s. The
guess was a slow search for targets, but the same failure costs the leader 0.25 s of CPU. The one vCPU that
it shared with etcd and the tunnel was saturated. On four, saves stopped for 0.81 s.

That control pointed at the method, so the measurement was made again with a machine for each server, and with
all ten pools of 8 taking turns as the baseline. Those ten differ from 0.43 to 0.62 M/s, which is more than the
loss that was being measured. Eighty servers then made 89% of linear. Ten pools of 8 at once made as much as
in turn (5.56 and 5.36 M/s), so this time the machines did not slow each other.

## Reads were placed by chance

Placement evened out bytes, and a preferred copy weighs as much as a second one. So whether a server got a
heap's reads was a coin's throw, 30 times over. A new heap's preferred copies now go to those of its eight
servers that have fewest (da58779).

| 80 servers on separate machines, 300 equal heaps | Before | After |
|---|---|---|
| Reads at a fixed rate: the busiest server over the mean | 1.53 | 1.10 |
| The least busy | 0.27 | 0.95 |
| Flat out, M accesses a second, in alternating runs | 5.03, 4.49 | 4.91, 4.56 |

The guess was that this caused the poor scaling. It did not: flat out, the tunnels are the limit, and late
reads are hedged to the other copy anyway. It stays because a pool is sized for its busiest server. Moves and
repairs do not restore this balance, and it counts shards and not requests.

## The runs on separate machines

They used virtual machines with AMD EPYC (Zen 5) processors. Eighty of one
vCPU ran a server each, eighty more ran three or four client processes each, and one of four vCPUs ran etcd
and the coordinator. Their network is a software tunnel with a round trip of 2 to 3 ms, which takes more of
each machine than farheap does. So judge correctness and scaling here, and not latency.

### A server is destroyed

The 300 clients ran `farheap-bench fleet-load --heap-data 8MiB --rate 2000`, which made 600,000 accesses a
second on 6.5 GB of copies. In each of five runs a server's machine was destroyed under that load, and not
replaced, so the pool had 80 servers in the first and 76 in the last. The commit is 5db7962.

| Measured | |
|---|---|
| Wrong answers | 0 |
| Longest flush | 0.71 to 0.91 s, mostly the wait before a silent server is replaced |
| Longest query | 0.09 to 0.12 s in four runs, and 0.34 s in one |
| Two copies again, timed in three runs | Within 2 s |

Every key was read back afterwards. In the first three runs, the script's time limit cut that short on one or
two of the client machines, whose figures are missing.

### Throughput

The clients ran flat out for 4 or 5 s, with `--rate 0 --heap-data 2MiB --spread 1 --batch 256`, and 30 of
them for every eight servers. The machines differ in speed, so each size uses all of them: ten pools of 8
take turns, each while the others are idle, and so on. The commit is da58779. No answer was wrong.

| Servers | Millions of accesses a second, for the mean pool, in each run | Median, of linear | Packets an access |
|---|---|---|---|
| 8 | 0.536, 0.485 | | 0.19 |
| 20 | 1.30, 1.14 | 95% | 0.19 |
| 40 | 2.38, 2.22 | 90% | 0.19 |
| 80 | 4.91, 4.56, 4.15 | 89% | 0.20 |

The target is 85%. The machines slowed by a tenth during these runs, and each run of 80 made 86% to 94% of
the nearest run of 8. At a fixed rate, the busiest of the 80 answered 1.10 times the mean number of reads.

### 4,000 heaps

At commit 4b1d7a1, two machines ran 128 servers of 16 MiB each, and four ran 1,000 heaps each. The heaps
opened in 6.2 s, and loaded (`--heap-data 370KiB`) to 87% of the space with no `PoolFull`. They then ran
flat out for 20 s and read every key back, with no error and no wrong answer.

That load was more than the two machines' tunnels could carry. Reads were asked again until an access took
2 to 8 packets, and a query up to 25 s. A client now waits longer when its replies come too late to be timed, but
this run has not been repeated.

## What remains

- The leader is one thread, and opening 4,000 heaps keeps it about 80% busy.
- On a saturated network, reads were asked again until an access took up to eight packets. The fix has a test, but
  no run of 4,000 heaps on separate machines.
