# Who does upkeep, and what makes a query late

## The problem

After [the rebuild](pipelines.md), 60 s at 7 M/s with tasks had 2, 46 and 34 bad seconds on an idle machine, where 0.4.0 had 3, 2 and 3. Pipelines had a longer tail still.

Unless it says otherwise, each figure is from one run of 3 or 4 s on a shared Zen 5 virtual machine, with builds on its other CPUs. One binary made from 11 to 16 M/s there.
So variants were switched at random every few milliseconds within a run. Under 2% is noise, and so is any difference in a late share under 1%.

## What late queries wait for

A throwaway recorder logged every stage of over 1.5 µs on every thread, every reply with its keys, the servers' gaps, and each late query's keys. Afterwards each such query was
cut at the steps of its last fetch, and blamed on the step that was furthest over its mean.

| Tasks at 10 M/s | Mean, µs | Share of all queries that it made late |
|---|---|---|
| Waiting to start | 2 | 0.51% |
| The server, and repeated reads | 19 | 0.19% |
| Gathering, taking the reply, and going on | 17, 13, 11 | 0.10% together |

So the tail is backlog, and what counts is how fast one is worked off. The records showed where backlogs come from.

- The timer tick stops every core at the same moment, 250 times a second, for 50 to 70 µs and at times for over 400.
- **Eviction was most eager when the threads were busiest.** Once an eighth of the free room was missing, every thread swept in every poll, for up to half of its time. One such spell made most queries
  late for 8 ms. Over that run, the background thread was idle for more than half of the time.
- Seven threads had eight partitions, so one keeper of a pipeline had two. It was saturated beside others that were half idle.
- The host once stopped a thread for 11 ms inside a sweep, and all the others piled up behind it in theirs.

## Each change

| Change | Flat out | Queries of 200 to 400 µs | |
|---|---|---|---|
| The background thread evicts while it has a core | Tasks 12.3 to 13.4 M/s | 11.7 to 3.7% at 11 M/s | Kept |
| A busy keeper rests after upkeep, on eight threads | Pipelines 14.9 to 15.3 | Tasks 10.5 to 7.5% at 10 M/s; pipelines 19.6 to 17.7% at 12 | Kept |
| One that only helps rests two to ten times as long, and up to a pressure of 6 (switched every 2 s, for 8 and 12 s) | Tasks 16.6 to 16.9; pipelines 22.5 to 22.7; `all-writes` 8.9 both ways | Pipelines 1.8 to 1.1% at 13 M/s | Kept |
| Equal shares of the keys for seven threads | Pipelines 18.4 to 20.7, but 13.8 to 14.0 in a noisy run | 4.1 to 3.1% at 14 M/s | Kept |
| A smaller share for a keeper with longer turns | Pipelines 17.9 to 18.6 | No change at 14 M/s | Kept |
| A batch touches each object's first line before any visit | Tasks +1 to 2%, in most runs | | Kept |
| A stall of all threads makes no keeper late | Nothing | Better in one run, and worse in another | Kept, for the visits that it does not take back |
| A busy thread starts new tasks' fetches before older tasks' local visits | Tasks −12% | No better at 9 or 11 M/s | Committed as "Start a backlog's fetches before its local visits", and removed by the next commit |
| The background thread's flush keeps to the keepers' schedule | Either way | Nothing in 12 s. Shorter runs had seemed to gain, since each run's first second is its worst. A flush took 700 ms in place of 300. | Dropped here. A later form, "Keep a long flush to its schedule while eviction goes on", gained and is kept. |
| Checking all waiting tasks, and loading their stacks, before running any | Nothing | | Dropped |
| Loading contended keys just ahead, or counting fewer keys as contended | Nothing | | Dropped |
| Loading a value's later lines only for reading | −2% | | Dropped |
| A round every 6 µs in a burst of spawns, in place of 16 | −2% | 3 µs off the mean | Dropped |
| Repeating a read after about 75 µs, in place of 150 | Nothing | No better | Dropped |
| Pulses and looks a third as often | Under 1% | | Dropped |

**Upkeep is cheaper on a core of its own.** With tasks at 10 M/s it took 0.8 of a core there, and 1.4 when eight keepers shared it, mostly since sending finds its caches cold.

## Wrong guesses

- Storms of repeated reads, or of threads serving a slow keeper's lane. There were about 100 repeats and restarts a second. Making idle threads wait twice as long to help changed nothing.
- That a query's wait for the core could hide in its wait for the pool. It takes one more switch and one more round for each query, which is capacity that a backlog needs.

## On a machine that ran nothing else

Its host was in slow spells for most of these runs, which lasted 5 s each. Switching within each run confirmed the cause.

| Tasks, three runs | Keepers evict | The background thread evicts |
|---|---|---|
| Flat out, M/s | 8.7, 7.7, 8.6 | 9.6, 8.5, 9.4 |
| Queries of 200 to 400 µs at 8 M/s, % | 29.2, 1.4, 12.6 | 15.6, 1.0, 6.1 |

The two versions then differ by less than the host does. These are two comparisons, each of three runs in turn.

| Tasks | 0.4.0 | This version |
|---|---|---|
| Flat out, M/s | 11.4, 5.6, 11.9; 8.4, 8.6, 12.0 | 10.2, 10.3, 9.0; 9.6, 8.5, 9.4 |
| p99 at 7 M/s, µs | 178, overloaded, 142; 423, 211, 188 | 236, 15,806, 8,277; 289, 1,293, 243 |

## Still missed

**Tasks are not shown to have their slack back.** Their p99 at 7 M/s was worse than that of 0.4.0 in four pairs of six, and never within 200 µs. On the shared machine they made 13.1 to 17.2 M/s flat out,
against 14.3 to 15.0, where the aim was 1.4 times. With stalls at 10 M/s, the best of three runs had a p99 of 222 µs with tasks, and 201 with pipelines.

`dependent-batches` had a p99 of about 300 µs at both 4 and 6 M/s. A tenth of its queries make four trips, and a trip takes 40 to 50 µs, of which about 26 are between the send and the receive.
No switch of gathering or polling moved its mean by more than 2 µs.

With a keeper on every core, the background thread still wakes about 330 times a second, 200 of them to read the process's size, and takes 20 ms of each second.

## One pulse fewer

The streams had their own pulse and count of threads, and eviction a third test. The roster now answers for both. A thread that only waits for room no longer counts as a keeper, which
[had gained nothing](stream-roles.md). A lane keeps its own pulse, because that says something else: a thread can be on time in the roster while it serves another heap.

## Later runs of 60 s

On a quieter host, c289e82a held 7 M/s in three runs of three, and 0.4.0 in two. At 9 M/s it had 5, 9 and 17 bad seconds, against 31, 54 and 16. So the slack is back.
Flat out, e2620515 made about 1.1 times the rate of 0.4.0 with tasks, and 1.25 times with pipelines, by the medians. [performance.md](../docs/performance.md#the-main-job) has each run.
