# Staying inside the memory limit

## The problem

Three ordinary programs broke the limit: one made a 64 MiB vector under a 512 MiB cgroup and was killed, one called
`mlockall` and took 897 MiB for a budget of 128, and one made and removed 15,000 roots and grew by 38 MiB.

## A sudden allocation

The runtime looked at the process every 5 ms and kept 2.5% free. A program fills huge pages at several GB/s, and eviction
gives back about 1 GB/s, if the objects are clean.

| Option | Verdict |
|---|---|
| Look more often, or wait on the cgroup's threshold events | It only hears sooner. Giving back is the slow part, and stops altogether if the pool is down. |
| Keep clean objects in pages marked `MADV_FREE` | The kernel could then take them with no help. But every hit writes its header, which unmarks the page, and a guard would have to survive its page turning to zeroes. Not built. |
| Keep an eighth of the limit free | Chosen. |

It costs about a tenth of what is resident. On the half-size main job, misses rose from 19.3% to 20.0% (one run each).

## `mlockall`

It fills every accessible mapping. The 897 MiB were the addresses that we set aside: five budgets for the arena, half of
one for the index, 128 MiB for the table of containers and 32 for fetches. No flag exempts a mapping, but inaccessible ones
are skipped. So each of those is now mapped inaccessible, and opened from its start as it grows.

Closing freed ranges again would be exact, but each hole is a mapping, and a process may have only 65,530. So a program
that locks its memory late, after much churn, still gets the holes filled once.

The second half was found only by reading the manual: `MADV_DONTNEED` fails on locked pages, and we ignored its result. The
index and the filter of evicted keys count on released memory reading as zero.

Its test allows 160 MiB for a budget of 128. On crowded cores, 72 runs took 149.8 to 158.6 MiB, with a median of 153.1. Beside the arena, the fixed
mappings take about 17 MiB, and the largest has the 8 MiB of a thread's stack. `malloc` takes 7 to 11. A smaller stack would give the test more
slack, and was not tried: a program's thread-local variables come out of it.

## Containers

A container's local state was 2.5 KiB, mostly a line of counters for each of 32 threads, and stayed until the heap closed.
It now starts with one line, gets the others after 4,096 accesses, and is charged to the budget. It is forgotten once no
handle, entry, fetch or held erasure refers to it.

The first plan forgot idle containers only when another was opened. With maps of one entry, their state is then nearly
all of the budget, and an allocation would wait for room that only the next open could free. So a waiting allocation
forgets some too. Sequences, lists and caches keep their state until they are removed.
