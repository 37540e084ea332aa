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

## What remains

- An open heap's 512 KiB of credit cannot be recalled, so 4,000 heaps get `PoolFull` from a pool of 4 GiB
  when it is about half full. The cure is for the leader to ask owners for it before it refuses anyone.
- The leader is one thread, and opening 4,000 heaps keeps it about 80% busy.
- 4,000 heaps reading 7 GB back flat out overloaded the machine until a call timed out at 30 s. The
  coordinator was again losing handshakes, and the cause was not found. Clients redial a leader that has
  been slow for a second, which is the next thing to look at.
- Nothing here ran on separate machines.
