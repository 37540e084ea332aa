# A benchmark as strict as its claims

Five things made the benchmark say more than it had measured. The figures here are single runs on a busy
machine, with the library of 202fcf5, a cap of 64 MiB, 400 MiB of data, 4 cores and 4 servers unless
stated. They show direction only. e68d32b has the changes.

## The last check read through the cache

It proved what the process could answer, and not what the pool held: a flush that saved nothing, or
saved to one copy, would have passed for every resident key. Now the process is killed straight after a
flush, then the server with the most reads, and a new process reads every key.

The checker's versions have to outlive the process. `demo` keeps them in shared memory, but that has no
huge pages by default, and 52 MB of small pages on every access would slow the job itself. So they stay private, and
are copied to a file in memory just before the last flush. The parent allocates that file, which keeps it
out of the cap.

## memcached had 7 queries in flight against 224

Its threads also spun through the injected delay, and its writer waited for each 16 KiB. Now its queries
run in the same tasks as farheap's, one waiting task on each thread polls for all, misses share
multi-gets, and four batches of 64 KiB are in flight. The changes were not timed apart.

| | Flat out | p99 at 0.5 M/s |
|---|---|---|
| Before | 0.52 M/s | 98 ms: overloaded |
| After | 1.28 M/s | 232 µs |

The delay follows the answer, where a task can sleep through it. Holding requests before sending would
have given memcached 10 µs of free gathering that farheap does not get.

## Loopback carries a train as one packet

| Way to count | |
|---|---|
| The library's counters | They count sends and replies, and have no lengths for each. New counters could not time an old library. |
| The kernel's counters | They count what loopback carried. Lowering its MTU needs privileges, and changes what is timed. |
| Bytes over 1,440 | Too low, as most requests are short. |
| Wrapping the socket calls at link time (chosen) | Each message counts by its length, for every store and version. It costs one uncontended add for each system call. |

The risk is that the library moves to a call that is not wrapped. `WirePacketsTest` moves known bytes
through a real heap, and would fail.

## dirty-storm held its own overload back

With 32 tasks a thread, twice the load was just flat out again. The bound is now 4,096. **The wrong
guess was that thousands of queries would then pile up inside the library.** They do not, because `spawn`
runs a query at once and polls in between, so a thread that is out of CPU admits no more. With a cap of 512 MiB
and three query threads:

| Phase, at twice the peak | Most queries in the library | Their p99 | Share of the peak |
|---|---|---|---|
| 40% writes | 82 | 0.2 ms | 91% |
| The same with a slow server | 533 | 0.5 ms | 95% |
| 100% writes | 626 | 4.7 ms | 94% |
| The same with a slow server | 1,137 | 21 ms | 78% |

So the old bound of 96 did hide something, but only when the pool was the limit. From the intended start,
every phase's p99 is over a second, as it has to be at twice what can be served.

## hot-server dropped its backlog

It timed the requests that ended within the run, so the slowest, and all that were never started, went
uncounted. It now times those that were due within it. Senders go on for a second after the end, and
what is still unsent then counts with its wait so far. Cutting them off at the end would have made a
request that was due a moment earlier look fast.
