# Overload that feeds on itself

## The problem

On separate machines, 2,016 light heaps offered two servers about two thirds of what they could serve. For seconds on end the p99 was
1.2 s, and the servers saw 3.5 times the offered requests. The load was the same before and after, so the pool had two stable states.

Hedges had a budget, so the first guess was a leak in it. There were four sources, and the budget covered one.

| Source | What it sent | Why a light client suffers most |
|---|---|---|
| Hedges within the budget | 32 in hand for each link | 4,000 links held over a second of the pool's work |
| Hedges beyond it | Every late request, after 2 ms, up to six times | Its estimate of the round trip grew by an eighth with each of its rare replies |
| Probes of a silent server | About 12 in 100 ms | With one request in flight, every late reply is a silence |
| Trials of the path | Five in 60 ms, and then two packets every 64 ms | 4,000 links on bad paths sent 125,000 a second |

Besides, a request was forgotten 10 ms after its hedge. Behind a longer queue, every answer that the server gave was thrown away.

Repeating what was really lost is stable: below capacity, the backlog drains. What tips a pool over is more than one extra packet for each loss.

## Reproducing it

`hot-server` with 500 clients, a 3 ms round trip and a stall recovered by itself. Each client sent 300 reads a second, which shared packets as soon as
they were late. It takes many links for each server's capacity. `tests/client/overload_test.cpp` has that ratio with real readers and
sockets, and its own clock: 200 clients, and two servers that answer 4,000 requests a second and send no load signal. There the old code
collapsed at half of capacity with no fault at all, and never recovered.

## The steps

Datagrams for each read in that test, at 80% load, in servers that drop the oldest of 64 waiting requests or keep all. Each row adds to the one
above. The last two columns are from 1 to 1.5 s after a stall of 100 ms.

| | After a step up in load | During the stall | Later, dropping | Later, keeping |
|---|---|---|---|---|
| Before (cb3bec4) | 7.4 | 6.5 | 5.2 | 1.8, with two reads in five on streams |
| No probes; slower trials; hedges wait for twice the longest recent trip, and while both copies are silent | 3.9 | 4.8 | 3.2 | 1.4 |
| A trial's pause carries over to the next; a needless hedge costs extra | 3.0 | 4.7 | 1.09 | 1.4 |
| The budget leaks with time; a repeat is never hedged from it | 2.4 | 4.6 | 1.04 | 1.7 |
| A trial starts after 60 ms, not at once; each repeat waits four times as long | 1.2 | 2.8 | 1.08 | 1.05 |
| A request is kept while its reads are wanted (92c9037) | 1.3 | 2.7 | 1.06 | 1.01 |

The second row looked complete on paper, and still collapsed: each loss started a trial, and a trial cost two or three packets. The third is
the one that makes it stable. The others shorten the episode. With the queue in the network a server's signal never arrives, so
nothing here depends on one. A server that answers the newest request first was not built, for the same reason.

A needless hedge at first cost three quarters of the link's savings. That is moot for a light client, and left a busy one with nothing
for a server that really stops: with one stopped half of the time, the main job's p99.9 was 5.5 ms against 0.6, in one noisy pair of runs.
It now has a fixed price.

## On a real pool

`hot-server --clients 800 --workers 1 --second-workers 1 --cores 11 --background-cores 3 --data 32MiB --tasks 256 --writes 0.005 --warm-up 1 --seconds 5
--faults 'round_trip=3ms jitter=1ms' --stall 100ms`. Each row is one pair of runs on a virtual machine with 8 vCPUs of Zen 5, where both servers share one core.
The machines differ in speed.

| Offered | p99 of each second before (cb3bec4), ms | After (5e559e5), ms |
|---|---|---|
| 30,000 | 1,389, 731, 70, 8, 15 | 143, 12, 9, 9, 11 |
| 40,000 | 2,658, 2,208, 1,846, 1,383, 925 | 121, 11, 15, 18, 9 |
| 50,000 | 1,857, 1,531, 1,080, 637, 161 | 135, 11, 17, 14, 14 |
| 60,000 | 796, 386, 90, 15, 33 | 123, 16, 13, 18, 22 |
| 70,000 | 1,833, 1,601, 1,324, 1,018, 756 | 129, 19, 34, 28, 21 |
| 80,000, beyond capacity | 2,263, 2,197, 2,068, 1,928, 1,827 | 420, 531, 610, 675, 742 |

The senders' cap on tasks bounds the requests in flight, so the old code's datagrams stayed within 1.3 times the offered reads here. The 3.5 times of the
separate machines shows only in the test, and those machines were not run again.

## What it costs

A bad path is learnt in about 0.4 s, where it took 70 ms, and a healed one is noticed in 200 ms, not 64. A read that is lost twice waits 2 ms for
its third try and 8 ms for its fourth. After five it uses the stream.
