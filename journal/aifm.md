# AIFM's real bottleneck, and what follows from it

AIFM is the best-known system that keeps a C++ program's objects in remote memory. We needed to know
what stops it from serving 2 million accesses a second at 40% writes, so as not to build the same
limit. The findings are from a study of `kiyoakii/AIFM` at commit 677c042c that was made before this
code was written. farheap uses none of its code.

## The wrong guess

A first reading blamed four things: one far-memory server, a single polling core, a 128-entry table
and static shared memory. Acting on that would have meant a faster dispatcher and larger tables.

Only the first matters, and it was understated: that server also takes just one client. The polling
core and its table serve runtimes on the same host, and AIFM's own configuration bypasses both. The
shared memory holds packet buffers, not the heap.

## The bottleneck: one synchronous round trip for each object

Write-back ships one dirty object for each round trip, under the object's lock
(`aifm/src/manager.cpp:356,497`). Its ceiling is therefore evacuator threads divided by the round
trip. A round of eviction frees nothing until it ends, and at 3% free memory every new dereference
scope blocks, hits included (`aifm/inc/manager.hpp:60`).

That predicts a cliff as the round trip grows, which more threads would move. To test it, the
unmodified source was run over a stand-in for its kernel-bypass runtime: 10 cores, a 512 MiB cache,
data 12 times that, Zipf 0.99, 40% blind writes, 2 M accesses a second offered, and one copy. The
network was a timed sleep with no CPU cost, which flatters it. These are mostly single runs.

| Round trip | Evacuator threads | Achieved | p99 of one access | Time with all threads blocked |
|---|---|---|---|---|
| 12 µs | 4 | 2.00 M/s | 34–113 µs | 0 |
| 25 µs | 4 | 1.09 M/s | 5.2 s | 73% |
| 50 µs | 10 | 1.28 M/s | 4.1 s | 82% |
| 50 µs | 100 | 2.00 M/s | 2.4 ms | 0 |

Doubling the round trip took the p99 from microseconds to seconds. A hundred evacuators brought the
rate back, with a tail twelve times our budget for a whole query.

## Why more threads are not our answer

We have the kernel's network stack and no RDMA. On our machine a packet costs about 4.5 µs of CPU on
each side, almost whatever it carries. One server core serves:

| Objects in a request | 1 | 4 | 16 | 64 |
|---|---|---|---|---|
| Objects a second | 0.19 M | 0.77 M | 2.9 M | 8.7 M |

A TCP stream of 64 KiB writes carries 12 M. At 5 M accesses a second, with 18% misses and 0.077
write-backs an access to two copies, a request for each object would be 1.7 M round trips a second.
Their sends and receives alone would take the client's eight cores. So the number to drive down is
packets for each access, and overlapping the waits is not enough.

## What follows

| In AIFM | In farheap |
|---|---|
| A round trip for each dirty object | Write-back streams large batches to both copies |
| The object is locked across the network | Its bytes are copied out, and no lock is held while they travel |
| A round trip for each miss | Misses share packets, across queries and threads |
| At 3% free, everything blocks | Only calls that need new room are paced. Hits never are, and a reserve keeps read misses going. |
| One server, one client, and a hang when it dies | A pool with two copies, and typed errors |
| An 8 B local pointer for each array element: 19 GB of a 48 GB machine at 2.3 billion objects | A remote object costs no local memory |
| 38-bit IDs that are never reclaimed | 64-bit IDs |
| Power-of-two remote slabs, where 275 B takes 512 | Fine size classes |
| Hash tables that cannot grow | Indexes grow on the servers |

In those runs its hash table also returned torn and stale values under concurrent writes, and
confused integer keys that contain zero bytes. That is why our benchmarks check every byte of every
answer ([main-job.md](main-job.md)). `farheap-bench dirty-storm` keeps the cliff under watch.

We kept its scoped dereference, no local state for an uncached hash key, non-temporal access,
prefetching by the container, and operations that run next to the data.
