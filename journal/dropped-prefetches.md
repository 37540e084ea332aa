# Prefetches that the processor drops

## The problem

The background thread is [87 to 90% busy at 12 M/s](where-the-time-goes.md), and its upkeep spills onto query threads. In a profile, two thirds of the flush's `save_few` was one load, of a header that had been prefetched a whole step earlier.
The checksum's loop, and a sweep's walk, also waited for lines that had been asked for.

**This processor drops a quarter of a long burst of prefetches into its first-level cache, and almost none into the second.** Aiming at the second took a third off the background thread's flush, a sixth off its sweeps and a twelfth off its sealing.
**No gain in the job's rate or its p99 is shown.** The machine was too crowded for that.

All figures are from a shared virtual machine (AMD EPYC, family 25, model 17) beside many compilers. Its host stole up to about a fifth of all cores' time, and the job made 3 to 7 M/s flat out. Memory was slower than on an idle machine, so the gains there may be smaller. No answer was wrong.

## The probe

It prefetches random objects of five lines in 400 MiB, waits 2 µs, and times a load of each line. Each cell is 400 bursts.

| Lines still missing, %; ns to issue a line | 8 objects | 16 | 32 | 64 |
|---|---|---|---|---|
| `prefetcht0` | 21; 16 | 26; 15 | 27; 12 | 34; 14 |
| `prefetchw` | 16; 16 | 23; 16 | 28; 18 | 32; 17 |
| **`prefetcht1`** | **3; 15** | **3; 13** | **6; 12** | **4; 12** |
| A plain load | 0; 31 | 0; 27 | 0; 24 | 0; 21 |

With one line an object, every kind of prefetch loses at most 5%, and takes 30 to 70 ns. That is presumably the page walk, which paces the burst. Only this processor was probed. [The cost of saving](cost-of-saving.md#not-followed-up) suspected the same of Zen 3.

## Each change by itself

Variants were drawn at random every 13 ms within a run of `main-job --rate max`, and each stage timed itself. A figure is the change in that stage's time for an object or a byte, as 100 times the logarithm of the ratio. Two figures are the background thread's and the query threads'. Standard errors are about 1, and 2.5 for sweeps.

| Kept | Stage | Change |
|---|---|---|
| The flush's walk aims at the second level | The flush's step | −30; −15 |
| It no longer asks to own each header a step ahead | The same | −7; −6 |
| A step asks for its own headers and dirty bits as it begins | The same | −2; −1 |
| A sweep's walk aims at the second level | Sweeps | −22; −9 |
| So do its later passes | The same | −4; −5 |
| And the objects that it moves | The same | 0; −2, within the noise. It follows the rule. |
| So do a record's places in its lane | Copying out | −12; 0 |
| Both sides of that copy go on to the first level, two records ahead | The same | −4; −5 |
| The gather for a TLS record aims at the second level | Sealing | −11; −15 |
| So does the log's warming | Ending fetches | −8 |

Copying out is a part of both the flush and the sweeps. All of them together, in one run each:

| | The flush's step | Sweeps | Copying out | Sealing | Ending fetches | Sending | Visits | The rate |
|---|---|---|---|---|---|---|---|---|
| The main job | −45; −25 | −19; −11 | −34; −14 | −8; −11 | −6 | −1; −1 | −1 | −1 ± 3 |
| `all-writes`, all threads | −29 | −20 | −16 | −14 | −5 | −1 | +2 | +4 ± 7 |
| `--value 2KiB`, all threads | −17 | −11 | −11 | −4 | −5 | +1 | +1 | +5 ± 8 |

By the idle machine's shares, that would free about a tenth of the background core, and 2% of all eight. That is derived, not measured.

## What lost, or gained nothing

| Variant | Stage | Change |
|---|---|---|
| A visit's object goes to the second level: six ahead; all at once | Visits | −1; 0 |
| Twelve objects ahead | Visits | +2 |
| A visit's first line is not asked for as its owner's | Visits | +2 |
| The bucket goes to the second level, in five runs | Visits | −3, −2, −3, 0, −1. Left out, though it probably gains a little. |
| The next free fetch is loaded ahead, in four runs | Visits | −2, −3, −1, 0. The same. |
| Each other prefetch of visits, replies and sweeps, by itself | | Nothing clear of the noise |
| Asking again just before a lock, for buckets or for a sweep's headers | Sweeps, ending fetches | Nothing clear of the noise |
| Longer leads: 12 KiB in a walk or a gather, 24 places, 512 bytes an object | | 0 to +2 |
| Loading a slice's dirty objects again before they are copied | Copying out | −3 to −9, but the sweep around it gained nothing. |
| TLS records of 4 or 2 KiB, so that the cipher hides the next one's loads | Sealing | +8 to +14 |

Those are in the laboratory's patch, and were never in the tree.

## What stands in the way

| Part | Where its time is | Why it stays |
|---|---|---|
| TCP, a third of the background thread | 9 to 14% of the thread is the kernel clearing each page before it copies into it. The copy itself is 2%. | The clearing takes the misses that the copy would. [Handing pages over](write-path.md#the-floor) moves them to the cipher. |
| The bytes saved | One record for 8 accesses | By reading, a flush saves an object once, and a written miss is saved once as it leaves. The job rewrites whole values, so there is no smaller difference to send. |
| Visits | The samples are at the prefetches of the bucket and the header, and at the bucket's first load. | Those are page walks, at 30 to 70 ns each in the probe. A keeper could have a seventh of the index in place of half, if shards chose its partitions. But keys that come shard by shard would then crowd a few partitions. Not built. |
| Requests | No function of the library's own has over 1% of a query thread, apart from starting and ending fetches. | Nothing was found to remove. |

**The fixes after 0.7.0 add nothing that a profile shows.** In one profile of each, no hot function is new. By reading, an update has four more plain stores and one more load of a shared line that nobody writes, and a miss has one more test. None has a new locked instruction.
That is far below [the 5% that was not ruled out](cost-of-the-fixes-0.8.md), but this machine could not time it.

## Wrong guesses

- That a line which will be written should always be asked for as its owner's. In a long burst, having it at all matters more.
- That the visits' loads, which are the largest, would gain most. They are only six objects ahead, so presumably few are dropped.
- That two profiles could be compared on this host. One function's share doubled between runs, where the switched variants showed a gain.

## Method

[dropped-prefetches.patch](dropped-prefetches.patch) applies to `97a46315`, and has the probe. It is racy, and must never ship. `LAB_MASK` names the variants to draw, and `LAB_ON` those that are always on. Bit 30 switches all that was kept.

```sh
LAB_MASK=0x40000000 LAB_ON=0 LAB_FILE=lab.bin farheap-bench main-job --rate max --seconds 20 --skip-check
python3 lab.py lab.bin 0x40000000 20
```

Its table wraps after 53 s. In four of the longer runs some of the load was therefore counted too, under the same draws. The figures of what was kept come from the other runs.
