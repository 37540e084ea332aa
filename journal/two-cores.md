# The main job on two cores

## The problem

`main-job --cores 2 --rate 2e6` missed its budget. It ran one query thread, and the background thread made that thread's system calls and did all upkeep.

**It is still missed on an idle Zen 3, with a p99 of 206 to 291 µs.** A Zen 5 has 164 at 2.2 M/s.

Unless it says otherwise, a figure is from a shared Zen 5 virtual machine, with half of the data and half of the cap. The laboratory of [late-queries](late-queries.md) recorded the causes and switched the variants.

## The floor

Flat out, two keepers take 476 ns for an access, of which about 95 are requests. At 2 M/s the other 380 ns fill 0.76 of the two cores.
A request costs its thread 5 µs to send and 3 to 4 to receive, and the heap's data lies on four servers. One request to each every 40 µs takes 0.85 of a core, and one every 72 µs takes 0.47.

So the cores are 60 to 80% busy here, and 75 to 100% on a Zen 3. A read then gathers for up to 72 µs, its trip takes 40, and the hops between keepers take 17. That leaves about 60 µs for a stall, and a core is stopped for 30 to 125 µs over 400 times a second.

## The causes

Two keepers at 2.2 M/s, before any change:

| | |
|---|---|
| Share of a thread's time | Sending 24%, looking for replies 19%, upkeep 19%, visits 22%, rings 5%, the benchmark 12% |
| Requests | 47,000 a second from each thread, of 4.7 reads |
| Mean µs of a timely query | 7 before its start, 9 to the keeper, 16 gathering, 44 on its trip, 6 running, 8 back |
| Of a late one | 86, 77, 32, 101, 22, 31 |
| Late queries that followed one step of over 45 µs | 51%: 20 in upkeep, and 14 in a look |
| That were taken back; whose read was repeated; that only met a backlog | 13%; 10%; 8% |

As on eight cores, stalls start the trouble, and late queries are slow at every stage. **The cause that is ours is how slowly a backlog drains.** A busy keeper sent to each of its two servers every 36 µs, which took 47% of its time, and the work itself took as much.

## Each change

| Change | Before | After |
|---|---|---|
| The benchmark runs a keeper on each core. `--threads 1` is the old way. | 3.27 M/s flat out. At 2 M/s, a median of 109 µs and a p99 of 255. | 4.22; 64 and 171 |
| Two or three keepers keep equal shares unless one is twice as slow. A share of the other's keys had meant two more streams of lone reads. | A second's mean query took 93 to 153 µs, with a median of 103 | 84 to 121, with a median of 92 |
| A keeper with several servers gathers twice as long, and idles twice as long before it sends early | | Tried as 1.5 and 3 times: 84 to 141, with a median of 87 |
| The last two together, as two programs in turn at 2.2 M/s: the median second's p99, µs | 273, 250 | 215, 208 |

## On an idle machine

The full job on a Zen 3, for 20 s at 2 M/s, with the cheaper requests and turns of the same release. Every answer was checked, but not every key at the end. The old way was not run beside it.

| Median, µs | p99, µs | Bad seconds | The best second's p99, µs |
|---|---|---|---|
| 85, 76, 72 | 291, 228, 206 | 19, 14, 8 | 195, 182, 175 |

An earlier series tried the variants there while the host was crowded. Two keepers could barely make 2 M/s, and one made 1.65, so it told only what happens in overload.

About a tenth more capacity is probably needed. Requests are the largest part, and two keepers still hand half of their visits to each other.

## What failed

| Tried | Result |
|---|---|
| One piece of upkeep in a turn, in place of one of each kind. "Do one piece of upkeep in a keeper's turn" has it, and "Remove three trials that lost" removes it. | Switched every 17 ms, it had 43% fewer late queries. By whole seconds it gained nothing: it had only left its work to the next slot. On a slow host, with turns of 110 µs, it starved upkeep. |
| Upkeep only just after a send, while the reply is on its way | 20% fewer late in short slots. By whole seconds, 24 to 69% of queries were late, against 2 to 8%. |
| Slices of 24 KiB for writes, in place of 63; sending on both links together; no `sched_yield` when idle; fewer looks; a later take-back | Nothing |
| Looking for a reply later; also looking before the first visits | 7 and 8 µs more for a query |
| A heap of width 2, on four servers | A median of 65 µs against 79, and the same p99. The full job's data does not fit on two of its servers. |
| After the changes above, by whole seconds, six each: the background thread wakes every 20 ms; a keeper idles for 4 or 20 µs before an early send; it rests after upkeep even when idle | The median second's p99 was 146; 145 and 149; 150, against 150 |
| One piece of upkeep in idle turns only | 166, against 150 |

**A cliff.** Once keepers fall behind with upkeep, the background thread joins in, and can do so only by taking a keeper's core. It then ran for 25 to 30% of a core in pieces of 40 µs, and each piece was a stall for every query.
Both rules that rationed upkeep fell off that cliff. Otherwise it wakes 330 times a second, for 32 µs.

## Wrong guesses

- That a core for upkeep protects the queries, as it does on eight cores. Upkeep needs only two fifths of that core, and the rest went on a dearer path for misses.
- That the background thread's 330 wake-ups a second would matter beside the machine's own stalls.
- That a gain in slots of 17 ms is a gain. Whatever puts work off must be switched by whole seconds.

The smaller variants are switches in [two-cores.patch](two-cores.patch). It applies to 308a06b5, is racy, and must never ship.
