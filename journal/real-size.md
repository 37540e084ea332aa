# The real size

Figures are single runs on virtual machines of AMD EPYC with 8 vCPUs and 32 GiB. Between machines the network is a
software tunnel: a round trip takes 2 to 6 ms, and one machine moves about 0.45 GB/s. [Sizing](../docs/operating/sizing.md) has the
figures of the full run, which was made at 661fa97.

## The problem

The customer's process has 140 million resident objects and 2.3 billion in its heap. Nearly everything had been measured at
a hundredth of that, and a few runs at a sixth had each found a call whose work grew with the heap. So the real counts
were run once, with values of 64 B so that 24 machines could hold them.

## Checking after a kill

The main job flushes, copies its checker's counts and only then dies. Here the counts are 4.6 GB, and the process should
die amid writes.

| Option | Verdict |
|---|---|
| A second array with each key's flushed version | Another 4.6 GB, which the machine does not have. |
| Counts in a shared mapping, and a list of the writes begun since the last flush | Chosen. It takes 8 MiB. A listed key may come back at any version from its first entry on, and all others are exact. |

The process dies 0.8 s after its last flush, and so never during one. The chaos tests cover that.

| Reading 230 million keys back | M keys a second | 2.3 billion would take |
|---|---|---|
| Lookups, 8,192 in flight | 0.65. The tunnel was out of CPU for packets. | An hour |
| A scan, checked on its own thread | 1.5 | 25 min |
| A scan, checked on other threads (in use; timed at full size) | 1.35 | 28 min |

The profile of the second showed half of the thread in the checker, so the third should have been twice as fast. It was
not. The likely limit is the scan's four pages of 256 KiB in flight, which at 8 ms a page give just that rate. A real
network would not show it, so the window stayed.

## What the rehearsal showed

It had a tenth of the objects, on 24 servers of 3 GiB and one vCPU, at 7ad00e3.

**A heap that outgrows its servers loads slowly.** It began on the default eight and ended on all 24. While full servers
gave shards away, the load fell from 1.8 M puts a second to as little as 0.04 M for ten seconds, three times. No put
failed. The customer's servers hold 500 such shards each, so the full run started the heap on all 24 instead.
[Widening ahead of need](width.md#widening-ahead-of-a-load) came later.

**Reopening waited for the repair.** With the process and a server of 2.6 GiB gone, it took 17 s. The full run had 5bec358,
and took 0.84 s with a server of 25.7 GiB gone.

## An insert could still wait for a whole resize

Resizing the index in short steps was meant to end all long puts, and `growth` at 55 million agreed. At 140 million, three
runs of seven had a put of 0.45 to 1.9 s.

The first guess was the Bloom filter, since two of those runs used 530 MB more. It is not touched until something is
evicted. The second was one slow step. Timers around every step found none: of 54,000 moves by callers, two took over 1 ms.
The wait was a loop of short steps. An insert gives up after 32 full buckets, and then helps until its own partition has
moved, which may be the last of 16,384.

The third guess was that this happens by chance at the load of 0.64 where growth starts. In isolation the first refusal comes at 0.76
among 40 million slots. But growth first touches hundreds of MB, at up to 27 ms a huge page, and inserts go on
meanwhile. A trace showed the first refusal at 0.72, before any partition had moved.

| Option | |
|---|---|
| Grow earlier | Not built. Every resident object would pay for it, for good. |
| Move the full partition first | Not built. Partitions are moved in place, so their order is fixed. |
| Give up after 128 buckets | Chosen. The first refusal comes at 0.87, which doubles the time that growth may take. |

The limit had been 32 because a bucket counts the entries that pass it in one byte. An insert now also gives up at a count
of 128.

One refusal was left in each run, early on, in the first table, where one of 16,384 partitions of 112 slots fills by chance. That
wait was about 20 ms. Such tiny partitions now grow at a load of 0.45.

| `growth`, four threads | Longest put in each run | Runs with a refusal |
|---|---|---|
| 202fcf5 | 2.6 s | |
| Short steps | 1.9, 1.5 and 0.45 s; 29, 22 and 22 ms; 24 ms with two threads | 3 of 3 that were traced |
| And 128 buckets | 21, 22, 22 ms | 3 of 3, each in the first table |
| And earlier growth of tiny partitions (16a9740) | 25, 28, 18 ms | 0 of 3 |

What was left was the first touch of huge pages, the index's and the segments'. In one run, callers took 6,989 steps that add memory to the
index, and 825 lasted over 1 ms.

## First touches

A huge page that the host has yet to back takes up to 27 ms, so one thread gets about 75 MB/s. The index needs more than that while it doubles.

| Design | What happened, in `growth` |
|---|---|
| One thread touches the segments and the next growth ahead | The longest of 70 million puts took 0.44 ms. That was luck: the run before had left the host's pages warm. With 140 million and eight threads, callers outran it and waited 22 ms. |
| A thread for each | Worse: 765 ms. Callers no longer slowed themselves by touching the index's memory, so they filled the table to 0.85 and then waited for a whole resize. |
| And a crowded insert pauses while growth is late (1c52745) | The load stayed under 0.7. But on idle machines puts still took 19 to 23 ms, four threads at a time. |
| And pages are touched by writes, not by `MADV_POPULATE_WRITE` (b5e214c) | 2 to 12 ms, in ten runs |
| And the pause yields instead of sleeping (in use) | Waits for the index of over 1 ms: 0, 0, 1, 0 and 2 in five runs, against 9, 5, 2, 42 and 27 in turns with them |

The third row's stalls were not in the index, and spare segments had not run out. They came only while the index's memory was being populated, and only one of the
four threads had a page fault. Populating holds the address space's lock for a whole huge page, so the likely chain was a `malloc` under the log's lock that had to
grow its arena. Ordinary faults do not take that lock, and the pattern went away with them.

The pause is what makes the bound independent of the machine. The fuller the table, the more inserts are crowded, so callers slow to whatever rate growth can keep.
It raised the p99.9 of a put from 5 µs to about 40. The rate was 5.2 and 5.7 M/s, with 5.8 before, on one machine.

The memory taken ahead is given back before eviction would begin, so it costs no object its place. Up to nine puts in a run still take a page fault of up to
11 ms. In the runs that were traced, callers ran out of spare segments only in the first 10 MiB, where keeping more would double a small heap.

## The other suspects

| | 202fcf5 | At 16a9740 |
|---|---|---|
| `close()` after a flush, with 55 million residents | 15, 17 s | 12, 9 ms |
| `destroy()` with 140 million | 65 s | 5 to 17 ms |
| A resident access after 2,048 threads | 1,032, 793 ns | 50, 47 ns |
| Values kept after one large object | 72% | 100% |

The last first measured 70% on the new code too. The runtime keeps room for a second such object for a second, and the
benchmark had looked within it.

## What remains

- Nothing is written back until the budget is full, so the flush that ended the load had all 143 million residents to save.
