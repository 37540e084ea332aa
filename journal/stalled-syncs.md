# Queries while syncs stall

## The problem

With disks, two runs of three at 2 M/s had queries of 100 to 270 ms. No write is acknowledged until it is synced, and an unsaved object cannot leave memory. So misses use up the free room, which was 16 MiB,
or about 110 ms of them, and writers then wait. An earlier trial had shown this by holding syncs, on a small pool. Nobody had seen a natural stall.

## Natural stalls, at full size

A throwaway build logged every disk operation of over 15 ms, the client's free room every 50 ms, and every query of over 5 ms. These are single runs of `main-job --disk` at 2 M/s, with a server killed.
All eight servers shared one virtual disk with other work.

| | Longest sync of a log | Free room: before, and least | Longest query |
|---|---|---|---|
| As it was | 40 ms | About 16 and 6 MiB | 2.5 ms |
| As it was | 85 ms | About 16 and 6 MiB | 3.7 ms |
| With both changes, and the mistake below | 128 ms, among 28 of over 50 ms in half a second | About 55 and 28 MiB | 2.5 ms |
| With both changes, in three runs on one pool | 144 ms | About 66 and 32 MiB | 2.4 ms |

The stalls are real, hit all servers at once, and drain the free room. The last two took more than the old room had. **No run without the change met a stall long enough to stop its queries,** so the last step of the cause is still inferred.

Removing files is not the only trigger. From about half to two thirds of the slow operations in loads overlapped a removal, but removals were frequent, and syncs of over 200 ms came with files freed in steps too.

## What was built

**Half a second of misses stays free,** up to a quarter of the budget, once any server of the runtime's heaps has a disk.

| Option | |
|---|---|
| Always a quarter | A heap that would just fit would miss for ever |
| Follow the rate of allocation | So would one that was loaded quickly |
| Grow after a stall | The first stall is then paid for |
| **Follow the rate of eviction** | Chosen. It is zero for a heap that fits. |

Only the last was built. At 2 M/s it took the share of the cap that values fill from 54 or 56% to 52%, and moved the miss ratio by less than the runs differed.
The first version counted a block only if room was still short once it was free. In a steady state it seldom is, so the room settled at a third of its aim. The unit test had passed because its steps were large.

**A spent file is unlinked, and then truncated by 8 MiB every 10 ms** through its open descriptor. Renaming it first would have needed a new kind of file, and code to clear those away after a crash.
An earlier probe on a 2 GiB file cut the longest sync beside it from 77 and 85 ms to 8 and 20. The main job's files are about 100 MB, and the disk's own swings hid any gain: its load took 17 and 24 s without, and 11 and 39 with.

**A flush borrows room in the outbox once it is behind its pace,** and not only once it is late. Before, it ran along its deadline, and one stall took it to 1,112 ms. Afterwards most took about 200 ms, and the longest of 27 took 862.

## Still missed: the p99

Bad seconds have another cause. Each server has one core, and its disk's threads take that from the worker 530 times a second, for 108 µs on average. A read that meets one waits, or is repeated after 150 µs.
With no failure, tasks had a p99 of 180 µs and pipelines 254. With a server killed, 6 to 15 seconds of 15 were bad, against an aim of 2.

Gathering every batch for 8 ms, to sync less often, made sends twice as large. It gave 267, 188 and 215 µs, against 244, 180 and 360, in three seconds each. That is no clear gain, and it was left out.
Not tried: a spare core for each server. [failure-at-peak](failure-at-peak.md#with-disks) has what helped.
