# The stops that make the tail are shared by all cores

## The problem

The main job was to hold 14 M/s on AMD's family 25, with a p99 of 120 µs at 12 M/s. [The table](where-the-time-goes.md) blamed most late queries on one keeper's long step, or on a wait for its turn.
So we built designs in which a query needs fewer cores, or goes round a slow one.

**The p99 is missed, 14 M/s is not shown to hold, and all but one of those designs lost.** The machine stops all of its cores at the same moment, so there is no core to go to. Even at 2 M/s the p99 is 112 to 118 µs.
Two small changes were kept. One takes three fifths off what a long stall of one thread costs, and the other takes about 1 µs off a query.

Figures are from idle Zen 3 virtual machines, a new one for each series. [Method](#method) has the commands.

## What stops a query

Each query thread listed its steps of over 35 µs. A step is *shared* if at least four of the seven threads were in such a step at once. These are for each thread and second, from one run of 4 s at each rate.

| Length, µs | 35–55 | 55–80 | 80–120 | More |
|---|---|---|---|---|
| 2 M/s: shared | 194 | 91 | 7 | 1 |
| Alone | 12 | 3 | 2 | 1 |
| 12 M/s: shared | 260 | 114 | 13 | 1 |
| Alone | 21 | 6 | 4 | 1 |
| Alone, in upkeep | 31 | 3 | 0 | 0 |

Of queries over 180 µs at 12 M/s, 61% were in or just after a shared step, 18% a lone one, and 14% upkeep. With no flush those were 66, 28 and 0.
The earlier probe looked only at a query's keeper and sender, and so could not see that the others had stopped too.

The guest's tick is the largest of those stops. This is a query's mean, by the time at which it was due, in steps of 32 µs round the tick:

| µs | Before | | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 M/s | 41 | 41 | 45 | **89** | **89** | 61 | 48 | 43 | 41 | 40 | 40 |
| 12 M/s | 77 | 86 | 119 | **143** | **143** | 127 | 118 | 105 | 97 | 91 | 86 |

Two lower peaks lie elsewhere in the 4 ms, and are presumably the hosts' ticks.

**The stop is not ours.** On a machine with no job, a bare spinning core loses a median of 28 to 43 µs at the tick, and 48 to 58 at the 90th percentile. That is the same for 1, 7 or 16 such cores, and beside the job.
The job's cores get at most three other interrupts a second. We had suspected that reading `/proc` kept the kernel's RCU busy, but opening a file each 2 ms changed nothing.

| | Median | p99 | Difference |
|---|---|---|---|
| 2 M/s, three calm machines | 39, 40, 43 | 112, 112, 118 | 72 to 75 |
| 6 M/s; 9 M/s | 57; 65 | 153; 170 | 96; 105 |
| 12 M/s, the laboratory's three calmest runs | 60, 61, 65 | 165, 168, 174 | 105 to 109 |
| 14 M/s, its calmest | 72 | 191 | 119 |

So a p99 of 120 µs at 12 M/s would take the median of 2 M/s, and no backlog after a stop.

## The designs

*Mean* is the change in a query's mean, in µs, with each clipped at 200. *Tail* is the change in the time that queries spend between 130 and 190 µs, in hundredths of its logarithm. Their standard errors are 0.4 to 1.2, and 5 to 7.
All are at 12 M/s unless they say otherwise. A list has a figure for each run.

### Hits run at their sender

The sender looks in the index, and carries only the misses. A visit follows its key's earlier one, so the order holds. A small table of votes finds the hot keys, which may still be carried.
The first series had longer slots, and gives the median and the median slot's p99.

| | Carried, % | 10 M/s | 12 M/s | Flat out, M/s |
|---|---|---|---|---|
| Today | 86 | 70; 177 | 80; 206 | 16.0 |
| Only misses are carried | 17 | 74; 184 | 94; 232 | 14.8 |
| Hot keys too, by a table of 64 | 33 | 74; 175 | | 15.0 |
| Of 512 | 44 | 73; 178 | 84; 208 | 15.5 |
| Of 4,096 | 52 | 74; 182 | 85; 219 | 14.7 |
| Of 512, and every write is carried | 61 | 74; 190 | | 15.4 |

In a later series the table of 512 had a mean of +10.8, and a tail of +48. At 2 M/s, carrying only misses had a p99 of 126 µs against 118, though a query then needs about three cores and not seven.

Local visits still went through the thread's own ring. A path without it might save 4% (estimated), which would about make up the loss. It was not built.

### Fewer requests for the same wait

Once hits stay at home, a miss can go to any thread that has its server.

| | Thousands of requests a second | Median; the median slot's p99 |
|---|---|---|
| Today | 243 | 80; 206 |
| Four keepers take all misses | 134 | 85; 237 |
| The keepers of the two copies take turns, of 16 µs; of 24 | 239; 186 | 103; 271, and 99; 274 |
| The same with hits carried too | 229; 179 | 141; 358, and 132; 338 |

We then spared those four keepers the hot keys and most new queries. That still had a mean of +9.8, with 133,000 requests against 209,000. Their replies are twice as long, and each visit waits for the whole reply.

Taking turns was probably hurt by the pool's shape too. There are eight servers for seven keepers, so one keeper had two.

### The less loaded of a key's two keepers

The sender counts the visits that each keeper has not yet answered, and takes the other keeper if the difference reaches a margin.

| Margin | Visits moved, % | Mean | Tail |
|---|---|---|---|
| 1, with hot keys left alone | 35 | +5.1 | +16 |
| 3, the same | 18 | +3.6, +4.3 | +10, +18 |
| 6 | 7 | +2.0, +2.2 | +6, +11 |
| 10 | 3 | +1.1 | +2 |

The loss follows the share that is moved. So an object's place in its keeper's cache is presumably worth more than even queues.

The keepers' weights already follow their load. In calm runs the keeper with the most visits, 17 to 19%, did not have the longest turns. In slow runs some keepers' turns were half as long again as others', with a sixth of the weight.
So the one keeper that ends most late queries probably has a slow core, and not the hot keys.

### Stand-ins for a late keeper: kept

While a keeper was late, each sender ran its visits itself, and sent further requests for their misses. Now they go to the keepers whose servers have the other copies, and join requests that are sent anyway.

One thread in turn was stopped in each 8 ms. These are three runs of the code that was kept, at 10, 12 and 12 M/s.

| The stop | Mean over no stop: before | With stand-ins | p90: before | With stand-ins |
|---|---|---|---|---|
| None | 0 | +0.3, at 13 M/s | 102, 122, 95 | |
| 600 µs | +5.6, +6.7, +5.5 | +2.8, +3.3, +3.3 | 122, 147, 114 | 111, 134, 106 |
| 2 ms | +13.3, +21.1, +13.7 | +5.1, +8.1, +5.6 | 143, 196, 135 | 118, 147, 111 |

A first form, on a slow host, took 2 ms from +27.8 to +16.7. It gained nothing at 150 or 300 µs, since a keeper is not late until 120 have passed. These varied that form:

| Variant | | |
|---|---|---|
| Visits that are taken back stay with their sender, as before | +16.8 at 2 ms, against +16.7 if they go to the stand-in | Kept, as the simpler |
| A keeper is late after 70 µs, with a look each 16 | Mean +3.7, tail +22 | Four times as many visits are taken back. |
| A visit follows its key's earlier one to the old keeper, and does not wait in line | Mean +2.7, +0.2 | Dropped |

With more than a quarter of the keepers away, each sender still serves itself, since a few stand-ins would get all the work. That limit is a guess, and was not measured.

## Smaller changes

| Change | Mean | Tail | |
|---|---|---|---|
| **A turn that has taken a reply runs its visits before it sends** | Between 0 and −1.9 in eleven runs at 12 to 14 M/s, and −0.9 on average | −5 on average | Kept. Its last form gave −1.7 and −9 at 13 M/s, and +0.6% flat out. |
| Only an idle turn sends, unless misses have just started | −0.6, −0.7 | −5, −8 | Less than that |
| A request also goes at ten reads | −2.1, −1.6, −1.3, and with the first row −1.0, −1.3, +0.4 | −9, −9, −7; +1, −3, +8 | Dropped. The number suits only this job. |
| It goes by its reads' count times their wait | −1.2 to +0.4 | | Dropped |
| All keepers send at the same instants | −1.3 to +5.5, by the period | | Dropped |
| It goes at once after a stop | −1.3 to +1.3 | | Dropped |
| It waits for a reply that is due within 3 µs | +1.8 to +2.4 | +11 to +21 | Dropped |
| Hits wait for the next send; in a backlog, for one turn | +1.0; +5.4 | −1; +35 | Dropped |
| No second exchange in a long turn | +0.7, +1.2 | +10, +12 | Dropped |
| Upkeep only just after a send; only by keepers of nearly full weight | −0.9 to −2.6; −0.9 to −3.6 | | Dropped. They only left upkeep to the next slot. |
| A look at the roster each 64 µs | −0.4 to +0.6 | | Dropped |
| Loading ahead: outcomes sooner; free fetches; buckets into the second cache; buckets before a reply is taken | −1.1 to +0.6 | | Dropped |

The upkeep rows give a rate of exchange: **each 1% of the query threads' time that goes to upkeep adds 1.2 µs to a query.** At 14 M/s that share is 4 to 6%.

## Before and after

Both changes against their parent, in turn on one calm machine, for 7 s a rate. The order was always the same, and no answer was wrong.

| p99 in µs (bad seconds) | Before | After |
|---|---|---|
| 12 M/s | 177 (0), 178 (0), 150 (0) | 164 (0), 184 (1), 165 (0) |
| 14 M/s | 269 (6), 222 (5), 160 (0) | 179 (0), 191 (1), 168 (0) |
| `stalled-pipelines@12e6` | 193 (2), 179 (1), 150 (0) | 174 (0), 194 (3), 154 (0) |

**These show no gain.** Runs differ by far more than the changes can give, so the better row for 14 M/s is mostly luck. No run of 60 s was made.

Switched within one run each, the companions' means moved as follows.

| | Replies first | Stand-ins | Standard error |
|---|---|---|---|
| `event-loops@2e6` | +0.1 | 0.0 | 0.3 |
| `2e6 --cores 2` | +0.1 | They need four keepers | 0.5 |
| `flat@6e6` | +1.8 | +3.6 | 1.8 |

The last run fell behind in a quarter of its blocks, and was not repeated. So a small cost to `flat` is not ruled out.

## The first seconds

They are a little worse because the cache is still learning. Misses are 20.5% in the first second, 19.6 in the third and 18.8 in the ninth, in every run. A second run in the same process starts at 18.7.
In two calm runs the first two seconds had medians of 62 and 72 µs, against 59 and 67 later. Their p99 was 5 to 10 µs higher, which makes a bad second only when all are near the budget.

Far worse starts came too, with medians of 103 to 147 µs. But those were as common in a second run, with a warm cache, and such seconds also came in mid-run.

## What stands in the way

- **A p99 of 120 µs at 12 M/s:** the shared stops, as above.
- **Holding a rate in three runs of three:** the host. One binary, on one machine, had a median of 60 µs and no bad second in 16. In the next run, half a minute later, it had 87 µs, and all 7 were bad.
  No time was stolen in either. In the second, turns were twice as long, and differed by half between cores. Busy sibling threads would explain that, but the guest cannot see them.
- **14 M/s on a calm host:** its p99 is 160 to 191 µs in the calmest runs, so a slightly slower second passes 200. It takes less CPU for an access, and first of all no upkeep on query threads.

## Wrong guesses

- That a query which needs three cores would meet half as many stops as one that needs seven.
- That carrying a hit costs more than fetching its object from another core.
- That halving the requests would give the keepers time to catch up. They already send fewer when they are behind.

## Method

"Try designs in which a query needs fewer cores" has every design above, and "Remove the trials of fewer cores" takes them out. It is racy, and must never ship.

```sh
./lab-build.sh                               # in a checkout of the first; it deletes the other scenarios
export CPUS=8-31
./lab.sh "- l1h512 n6 D1 X1" 12e6 20         # each word is a variant, and each letter a knob
LAB_MARK=1 ./lab.sh - 2e6,12e6 4             # the long steps
LAB_SECONDS=1 ./lab.sh - 12e6 12             # each keeper, and each second
LAB_STALLS=1 ./lab.sh "S2000 S2000D1 -" 12e6 12
g++ -std=c++20 -O2 lab_stops.cpp -o lab-stops && ./lab-stops 8 16
```

Variants take turns in slots of 8 ms, in a random order within each block, and are compared within blocks. A block in which some slot fell far behind is left out, which was up to a quarter of them, and usually 1 to 5%.
So the p99 of a variant is lower than that of its whole run. Every answer was checked, but not every key at the end.
