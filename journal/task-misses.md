# The misses of tasks, and which lanes to keep

## The problem

Tasks gained little from [the rework](faster-core-0.7.md), and were to make 1.25 times the rate of 0.6.0. Their misses still cross threads, and the reader has three kinds of lane besides its direct links.
`dependent-batches` missed the budget at 2 M/s.

**Tasks got no faster flat out, and no kind of lane could go.** Dependent batches got 21 µs quicker.

Figures are from a shared Zen 5 virtual machine, or where it says so from a Zen 3 whose host was crowded. Variants were switched every 17 ms in one run, by the laboratory of [late-queries](late-queries.md). About 1.5% is noise.

## Where the time goes

Seven threads of tasks flat out, at 16.8 M/s. In percent of all eight cores, of which the background thread has 12.5:

| | % |
|---|---|
| The benchmark, with its stalls on values and on its own array | 20 |
| Pins, old values and dirty marks, of which 2 are spins on hot keys | 21 |
| Finding a batch's keys. Seven are stalls on page walks and buckets. | 11 |
| Starting, queueing, installing and awaiting fetches | 11 |
| Rounds, pulses, fibers and the clock | 7 |
| The kernel, on all cores | 10 |

So a miss that shared nothing could save at most a tenth, and 17% was wanted. A task's thread cannot have one anyway. It misses on all four servers, so its own sockets would carry 55,000 requests a second even at the longest gathering, which is two fifths of its time.

## What each kind of lane earns

| Without | Costs | Commit |
|---|---|---|
| Kept lanes: busy tasks use the common lane | About 15% flat out | "Send the reads of busy tasks on the common lane" |
| Relief: a lone busy thread makes its own system calls | 31% flat out in a pipeline, and 30% with tasks. At 1.5 M/s a pipeline's query is 13 µs quicker, and a task's 10 µs slower. | "Let a lone busy thread make its own system calls" |
| Private lanes | 21 µs of a dependent query, as below, and [a tenth for plain threads](miss-latency.md#plain-threads-private-lanes) | |

"Remove three trials that lost" removes both. What could be simpler was the fetcher. It now only starts fetches and installs answers, and `Misses` has the callers' side: lanes, pace, turns and waits.

## Few misses should not gather

A thread over 30% busy gathered its reads, which sends them by way of a keeper, to the four preferred servers. With dependent batches at 2 M/s that saved almost no packets. It kept those servers about 60% busy, which lengthens gathering again, and each of a query's rounds paid.

| Change in a query's mean, µs | `dependent-batches@2e6` | `tasks@2e6` | `@3e6` | `@4e6` |
|---|---|---|---|---|
| Gathering from 60% busy, on the Zen 3 | −2, −9, −14 | | | +2, +3, 0 |
| From 75%, on the Zen 3 | −15, −24, −24 | | | +13, +15, +13 |
| **From 75% under 70 misses a millisecond, and from 30% over 90** | **−21** | 0 | +2 | +1 |

A higher level alone swings between the two ways, since gathering lowers the busy share that it goes by. The rate of misses is the same either way. With the last row, 0.69% of dependent queries were over 200 µs, against 2.15%.

A tenth of those queries make four trips. On the Zen 3 a trip takes 38 µs with no queue, so their p99 is near the budget whatever the library does.

## On an idle machine

A Zen 3, for 7 s a rate, with the cheaper requests of the same release. Each figure is one run. Every answer was checked, but not every key at the end.

| | | Bad seconds |
|---|---|---|
| `tasks@max`, M/s | 13.4, 12.4, 15.0 | |
| `tasks@9e6`, p99 in µs | 198, 187, 150 | 3, 1, 0 |
| `dependent-batches@2e6` | 206, 225, 175 | 3, 7, 0 |
| `plain-threads@2e6` | 132, 131, 105 | 0, 0, 0 |

So plain threads hold, and the other two held only in the run on the fastest host.

## What gained nothing flat out

| Tried | Zen 5, % | Zen 3, three runs |
|---|---|---|
| Two threads serve all four sockets, in place of four | +1, and 6 µs more for a query | −4, −4, −1 |
| One does | −15 | |
| Gathering for up to 64 µs; for 36 | −1 | −5, −7, −1 for 36 |
| A keeper's turn every 32 µs, in place of 16 | +1 | +1, −2, +1 |
| Loading every ready task's objects before running any | 0 | |
| No look at the clock between tasks | 0 | |
| No loading of an inbox ahead of its use | 0 | −2, −1, −3 |

These were a line or two each, and were not committed. What is left is to spare a one-hit object its entry, which gained [6% in pipelines](own-fetches.md). A guard needs an entry to point into, so that was not built.

The variants that were switched each second are in [task-misses.patch](task-misses.patch), which applies to b193faa1. The others are in [two-cores.patch](two-cores.patch).

## A second search

**It found nothing for tasks flat out.** A profile has 7.5% in the three waits of a batch's lookup, which are its buckets' page walks, their lines, and its objects' page walks. The rest of the library is in pieces of 4% or less, most of them stalls.
Variants were drawn every 33 ms, for 12 or 14 s. Standard errors are 0.5 to 0.9.

| Change in `tasks@max`, % | Zen 5 | Zen 3, three runs on a calm host |
|---|---|---|
| All of a batch's buckets load in one tight loop | −0.5 | +0.1, +0.1, −0.7 |
| An object's page is touched as soon as its bucket has come | −0.5 | −1.0, −0.7, −1.0 |
| Its word of the dirty map loads with it | +0.5 | +1.0, 0, −1.7 |
| The stacks of ready tasks load together | −0.3 | −0.7, +0.5, +0.1 |
| The scheduler leaves cancellation on, which is unsafe | +0.2 | +0.6, −0.6, −0.4 |
| A third fewer rounds between spawns | +1.7, with the next row | 0, +0.2, −0.6 |
| A keeper's turn every 24 to 28 µs | | +0.1, −0.8, 0 |
| **A batch's misses leave before its hits load** | | −0.5, −0.3, −0.2 |

The last row was kept for dependent batches, and is a small gain. It changed their late share by −10, −11 and −5% on that host, and by +3, −1 and −5% on a crowded one, with errors of 4 or 5. The mean query was 0.3 µs quicker.
Never gathering their reads, and never doing so to spare a server, changed nothing. Neither did a quarter less gathering on two cores, nor a later repeat there, in three runs of 8 s on the crowded host.

| Zen 3, with those variants on half of the time, for 12 s | A calm host | A crowded one, with only the last |
|---|---|---|
| `tasks@max`, M/s | 13.0, 14.9, 14.2 | 8.8, 10.8, 10.5 |
| `tasks@9e6`: p99 in µs (bad seconds) | 157 (0), 155 (0), 169 (0) | |
| `dependent-batches@2e6` | 192 (1), 186 (0), 187 (0) | 2,871 (12), 247 (12), 284 (12) |
| `2e6 --cores 2`, for 8 s | | 418 (8), 296 (8), 326 (8) |

So the host decides whether these hold, far more than any variant does. The laboratory is [task-misses-2.patch](task-misses-2.patch), which applies to "Let a flush go on past a stalled shard", and must never ship.
