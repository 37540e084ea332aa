# Misses go to flash before the repair does

## The problem

With flash, [every second after a death was bad](flash.md#figures-before-that), with a p99 of 1 to 97 ms. The goal is twice a bare read's p99 and 200 µs, from 5 s after the death.

Except [where stated](#on-an-idle-machine), figures are from a shared machine (AMD family 25), whose eight servers share one virtual drive with compilers. The job is `main-job --flash --flash-per-byte 2.9 --data 3200MiB --cap 256MiB --rate failure@2e6`, which is half size. No answer was wrong.

**The drive serves requests in order, so a miss waits for the bytes ahead of it.** [drive-probe.cpp](drive-probe.cpp) made 20,000 reads of 4 KiB a second, for one second in each row:

| Beside | p50, µs | p90 |
|---|---|---|
| Nothing | 65 | 129 |
| 1, 8 and 64 reads of 36 KiB under way | 85; 207; 1,999 | 139; 344; 3,273 |
| 1 and 8 writes of 256 KiB | 198; 1,584 | 350; 2,655 |
| 8 writes of 64 KiB | 334 | 516 |

Each worker allowed its walks 64 such reads, and its spilling four such writes. On a calm host a bare read's p99 was 114 µs, so the goal here is 428.

**The misses do not end.** Seven servers' memory cannot hold all preferred copies at the default of 1.65 B for each byte. About 0.85 M of 13.1 M objects stay on flash, and cost 20,000 to 28,000 reads a second. So no speed of promotion would meet the goal.

## The options

[misses-before-repair.patch](misses-before-repair.patch) applies to `97a46315`, and must never ship. It changes variants in all servers every 500 ms, and logs each read of flash. These are medians over servers and slots of a miss's time at the drive, in µs, for three runs. The first had only two variants.

| While misses come: walks' reads; writes | p90 | p97 | Repair's pages in a slot |
|---|---|---|---|
| As it was | 300, 306, 500 | 583, 579, 764 | 10.6, 8.4, 10.5 |
| 2; one of 64 KiB | 158, 210, 295 | 254, 336, 493 | 11.4, 9.9, 8.7 |
| **1; one of 32 KiB** | 185, 247 | 292, 365 | 10.2, 10.6 |
| 2, 200 µs apart; one of 64 KiB each 700 µs | 205, 315 | 370, 517 | 12.1, 9.5 |
| 2, 200 µs apart; one of 32 KiB each 350 µs | 182, 276 | 325, 470 | 11.5, 9.5 |

So a short queue halves the p97, and pacing adds nothing. Reads and writes were not varied apart.

What was built differs in three ways, and was timed only [as a whole](#on-an-idle-machine).

- Only a program's datagram counts as a miss, and it counts for all of the server's workers, for 10 to 20 ms.
- A walk always gets the read that it needs next, and only reading ahead is held to 32 KiB. With one place for all, promotion could have starved a repair.
- From 96% of its memory a server writes at full speed, since saves would soon be refused.

**The costs,** while misses wait for flash: a scan of that drive reads ahead no more, and padding adds about 6% to the bytes written (derived).

**The repair** is 3,780 pages. In one pair of whole runs it took 7.0 s before, and 10.5 s with the second row. In the runs with variants it took 10 and 12 s, and was not done after 18 s in the third, where the drive was slow. Within those runs it was no slower with a short queue.

## The goal is missed

| The median second's p99 of queries, from 2 s after the death, with variants changed each second | µs, in three runs |
|---|---|
| As it was | 1,153; 976; 665 |
| The chosen row | 1,262; 807; 554 |
| That, and a read is repeated 500 µs later | 1,922; 1,021; 469 |

**So the gain at the drive is not shown in the queries' p99.** All three runs had seconds of 4 to 9 ms before the death too. In the pair of whole runs, seconds from 5 s after the death had 299 to 2,471 µs before, and 416 to 1,308 after.

A third of queries have a miss on flash at first, and a sixth later (derived), so their p99 is about the drive's p95, and a trip. That leaves 150 to 300 µs which were not traced. A run makes about as many repeats as reads of flash, and each rests a keeper's own link. The last row tried to avoid that, and was dropped.

## On an idle machine

One run of the probe there, on a family 25:

| Reads a second | p50, µs | p90 | p99 |
|---|---|---|---|
| 2,000 | 60 | 82 | 124 |
| 20,000 | 39 | 60 | 115 |
| 47,000 | 44 | 69 | 224 |
| The same, beside 1,820 MB/s of reads | 102 | 168 | 325 |
| Beside 662 MB/s of writes; 1,667 | 78; 80 | 126; 132 | 221; 220 |

So the goal there is about 440 µs. The laboratory's variants had one run each of `failure@2e6`, and the code that was kept had [three, in turn with 0.7.0](speed-0.8.md).

| From 5 s after the death | The best and worst second's p99, ms |
|---|---|
| The laboratory, as it was | 0.52–124 |
| Its variant "shallow" | 0.39–1,919. One stall of 1.9 s took six seconds to clear, and was not traced. |
| Its variant "mixed" | 0.38–0.91 |
| 0.7.0 | 3.6–110, 0.9–60, 3.9–302 |
| The code that was kept | 0.34–2.1, 4.2–54, 0.8–1.4 |

So at full size the gain does show in the queries, and the goal is still missed. With `--disk` in place of flash, the laboratory's one run had a p99 of 163 µs, and no bad second in 20.

## What failed

- Six runs were made while the host withheld the cores for 40 to 190 s in all. A read of flash then took 1 to 3 ms whatever was queued, and in some runs one server lost half of its data to the others.
- A modelled drive in memory did not help, since the cores were as starved.
- A wrong guess was that promotion floods the drive. It does for the first second, and then memory is full. What lasts is the spilling, in bursts of 1 MiB.
