# Logs and eviction for each partition

## The problem

Once every core serves queries, no thread is left to evict for the others. Eviction also crossed cores: one thread filled a segment, a second saved its dirty
objects, a third swept it, and a fourth got its memory. An object that was wanted once stayed for 5% of the budget, which is 20 MB in the main job.

All figures are from a shared 32-vCPU virtual machine, with compilers running on its other half. Rates moved by a quarter between runs, so they settle little.

## What was chosen

| Question | Options | Choice |
|---|---|---|
| Whose log does an object go in? | Its key's partition's, or the allocating thread's | The thread's. For a keeper they are the same. Eight loaders that `put` any key would otherwise pass each log's lock round. Only this was built. |
| How is the budget shared? | Fixed shares, or by age | By age. A partition gives up its oldest block if that is within an eighth of the oldest of all. Fixed shares would leave one thread an eighth of the memory. |
| Where does a dirty object wait for the pool? | In its segment, or moved to a write log | In its segment, which is set aside while another is filled. A write log costs a second copy and a change of the index for each. It was not built. |
| Does each partition have its own index lines? | By the hash's top bits, as shards are, or not | Not. See below. |
| How long is probation? | By its own hits, or by those that the longest would have | The second. A short probation has no hits on reuse that comes just too late, so it would never grow again. |

**The index stays common.** This was reasoned, and not measured. Of 400,000 buckets, each is written about 12 times a second, and a line stays in an L2 cache
for a millisecond or two unless it is very hot. So other cores take about 2% of the lines that would have hit. And a program that updates keys in the order of a scan
has all its resident objects in a few shards, which would overfill their part of the table.

**Cleaning ahead is gone** ([its journal](cleaning-ahead.md)). It needed 8 MiB of probation to work in, and a background thread with time.

**A short probation must not undo prefetching.** An object that has not had its first use moves to the non-temporal queue, which already kept such objects for a second.

## Misses

`miss-ratio --budget 32MiB --data 400MiB`, with 2 or 3 million accesses, one run each. The runs are short, so only the pairs compare.

| | `main` | `flat` | `shifting` | `recent` | `scans` | `drifting` | `orm-busy` |
|---|---|---|---|---|---|---|---|
| Before, % | 23.39 | 50.38 | 37.60 | 25.66 | 41.20 | 25.68 | 11.50 |
| After, % | 22.92 | 50.09 | 37.20 | 25.55 | 40.66 | 25.76 | 11.50 |

## What each change gained

| Change | Gain |
|---|---|
| Probation by its hits | Switched every 1.5 s inside one main job. Shortest: 15.5, 14.1, 17.0, 17.1 and 15.5 M/s. At 5%: 15.9, 15.8, 16.0, 15.1 and 15.6. That is no gain beyond the noise. The longest would spare 0.3 to 0.8% of its misses. |
| Sorting a slice without branches, and not locking what was just copied out | The walk, the saves and the checks fell from 3.0% to 2.4% of the profile. The whole fell only from 8.6% to 8.4%, which is within the noise. |
| Sweeping and refilling one's own segments; counting dropped objects in batches | Not separated |

Allocation, the index's changes and eviction cost about 290 ns a miss under the profiler, where the aim was 170. We had guessed that mispredicted branches were much of it.
Most is waiting: for each object's bucket, though it is prefetched, and at locked instructions, for earlier stores.
A probation of one or two segments does not keep its buckets in the L2 cache, as we had hoped. It takes 3 ms to fill one, and hits pass more than the cache's size through it meanwhile.

## What was not won

- **Values fill 57% of the main job's cap,** against 56%. By calculation, the rest is: the margin of an eighth that is promised to the program (14% of the cap), headers and keys (8%),
  the index (5%), the program's own memory, the 3% by which a budget starts low, and free room (3%). A tenth more values would spare 0.6 points of misses. The free room
  is now all that rides out a slow pool, so it stays.
- **A better policy** could win about one point. Holding exactly the best objects would miss about 17.7%, by calculation, and the job reaches 18.7%.
- **Inserts.** A writer now makes its own room. With the other parts' changes of the time, `bulk-load --preallocate --data 3GiB` went from 2.95 to 3.45 M objects a second, and a
  `churn` of 256 MiB from 3.9 to 4.2 M/s, in one run each. The load's servers are three quarters busy, and its threads are paced. Of those threads' time, 17% is copying
  into shards' lanes that all of them share, and 15% is the one miss in the index that each `put` has. Only a batch call could hide that.
- **Write-heavy traffic.** At half size, flat out, one run of 2 s each, and again with other parts' changes: `all-writes` made 4.9 M/s before and after, with a p99 of 14.5 and 3.8 ms.
  `flat` went from 7.8 to 8.6 M/s, and `plain-threads` from 2.9 to 3.2.
