# A flush beside a paused server, and reads beside a disk

## The problem

With a server paused at 9 M/s, [a flush took 1.1 to 1.2 s](failure-at-peak.md#with-all-the-changes), where 1 s is allowed. With disks, a kill at 2 M/s had up to four bad seconds, where two are.

"Idle" is a Zen 3 virtual machine on a calm host, and "shared" a Zen 5 whose other cores were compiling. Every answer was checked, but not every key at the end.

## The trace

A throwaway build printed the pass's progress, its room in the outbox and its lists every 50 ms. The benchmark pauses the server just as a flush begins.

| ms into the flush | As it was, on the shared machine |
|---|---|
| 34 | 6% is done. Copies for the paused server fill the flush's share of the outbox, and **the whole pass stops**. |
| 822 | The server is replaced. Eviction has meanwhile listed 157,000 objects for the flush, by their keys. |
| 1,135 | The pass ends, at full speed and with the query threads' help. |
| 1,235 | The listed objects are saved too. |

So there were three causes.

1. A paused server is given up after 750 ms of silence. That is looked at when a client complains, which it does every 250 ms. We saw 577 ms once, and about 820 three times.
2. Three quarters of the pass could have been done meanwhile. Eviction [already went round a stalled shard](write-back.md#a-stalled-shard), and the pass did not.
3. A dirty object that moves is listed if the pass has yet to reach its card. But probation turns over many times in a stall, so most of those objects were newer than the flush.

## Each change

Single runs on the shared machine, each with a stall of 820 ms.

| | Listed by key | Flush, ms |
|---|---|---|
| As it was | 157,000 | 1,235 |
| **The pass puts off the entries of stalled shards** | 174,000 | 1,223 |
| That, and **a card that has been emptied is no longer awaited** | 73,000 | 944 |

The first gained nothing by itself, since it keeps cards awaited for longer. Its run was also disturbed by other work, and fell behind after the flush. The second was not run by itself, where it could save only the last 100 ms.

What is put off is a list of addresses, charged to the budget. A limit of 64 for each card was too low: the main queue is dense with small dirty objects, and the pass stopped again at 90%. It is now 128.

| Not built | Why |
|---|---|
| A second lap over the same cards, with no list | It would also save what was written since. With disks, every shard stalls now and then, so that could double a flush. |
| Listing what is put off by key | Six times the memory, and a lookup for each |
| Giving a server up sooner | Each shorter pause would then leave shards with one copy. |

| `pause@9e6` on the idle machine, for 9 s | Three runs |
|---|---|
| p99, µs | 157, 147, 185 |
| Bad seconds | 0, 0, 2 |
| Longest flush, ms | 949, 934, 744 |

**A flush still waits for the server to be replaced.** It now ends about 120 ms after that. So a pause that begins over about 50 ms into a flush, or 300 ms with luck, still takes it past a second. The benchmark does not try that case.

`FlushAtPeak.KnownBugTakesOverASecondIfAServerPausesHalfWay` shows it in simulated time. Its flush is 700 ms of writes, with no outbox, and takes 700 ms with no pause, 752 with one at its start and 1,104 with one half way.
It does not cover a disk that is too slow, where a test would only show the speed that it had given the disk.

## With disks

A disk's threads stop the worker [530 times a second, for 108 µs](stalled-syncs.md#still-missed-the-p99), and a read was repeated only after two trips and 80 µs. Repeating sooner had lost at 9 M/s, where a repeat costs a busy thread.
So the wait now depends on the mean request: it is shorter in full up to 1.5 reads, and not at all from 3.

Variants were drawn every 33 ms within each run. *Late* is the change in the share of queries over 200 µs, in percent, with a standard error of about 6. The worst 8% of slots are left out.

| `failure@2e6 --disk`, idle, three runs | Late | A query's mean, µs |
|---|---|---|
| **55 µs sooner** | −49, −41, −20 | +0.6, +1.3, +2.2 |
| 25 µs sooner, with or without that | −11, −14, −2 | +0.1, +0.9, +1.1 |
| 65 µs sooner on the shared links | −5, +7, +7 | −0.4, +0.1, +0.5 |

We chose 65 µs, and only for a server with a disk. Without disks almost no query is late at this rate, and the first row added 0.7 µs to the mean. On the shared links it made 9 to 16% more dependent batches late.

### The flush

With disks, a flush at 2 M/s takes 200 ms while the disk is quick, and 800 to 1,100 while its syncs are slow. It then goes at its room in the outbox over the time of a sync, and could borrow only a 64th of the budget.
Yet [up to a quarter](stalled-syncs.md#what-was-built) is kept free for stalls. It may now borrow half of that, up to a 24th of the budget. Flushes took turns, on the idle machine with a crowded host:

| ms, while the disk was slow | As it was | With the larger loan |
|---|---|---|
| One run | 960; 1,097; 887; 819; 886; 848; 832 | 822, 659, 587, 493, 547, 524, 549 |
| Another | 957, 873, 843 | 439, 352, 903, 639 |

Taking turns flatters it a little, since a long flush leaves less to the next. A third run had a quick disk, and showed no difference. The trial went by the free room, which the room for stalls sets.
The price is that a stall in the middle of a flush finds up to 10 MB less free, of about 60.

| `failure@2e6 --disk`, idle, for 15 s | p99, µs | Bad seconds | Longest flush, ms |
|---|---|---|---|
| A calm host, with the trials of repeats and no larger loan | 180, 174, 178 | 1, 0, 0 | 949, 892, 767 |
| A crowded host, with the chosen repeat and every other loan | 2,461; 231; 272 | 15, 15, 15 | 399; 1,098; 957 |

In the second row the machine's CPUs waited 28, 5 and 12 s for the host's. So **the finished code has had no run on a calm host.**
