# How each benchmark measures

These are the scenarios, their output and their targets, as of release 0.7. [The manual](../../docs/internals/benchmarks.md) defines the main job.

`farheap-bench` holds every benchmark. This page defines them and their output.
[Performance](../../docs/performance.md) has the measured figures.

| Scenario | Question |
|---|---|
| [`main-job`](../../docs/internals/benchmarks.md#main-job) | How many accesses a second keep a query's p99 within 200 µs? |
| [`bulk-load`](#bulk-load) | How fast does the main job's table load? |
| [`lone-miss`](#lone-miss) | How near is one miss to a bare round trip? |
| [`chase`](#chase) | Does plain code that follows pointers keep the 200 µs? |
| [`demo`](#demo) | Does a small heap survive `kill -9`? |
| [`churn`](#churn) | How does traffic unlike the main job's fare? |
| [`miss-ratio`](#miss-ratio) | Does eviction miss more than S3-FIFO? |
| [`dirty-storm`](#dirty-storm) | What happens when writes outrun the pool? |
| [`paused-pool`](#paused-pool) | Do resident objects stay fast when no server answers? |
| [`full-pool`](#full-pool) | How fast does a full pool refuse, and does all else still work? |
| [`clone`](#clone) | What does a clone cost the main job? |
| [`reader-rate`](../published-heaps.md#figures) | Is a published heap's reader as fast as an owner? |
| [`redeploy`](../../docs/reference/handover.md) | What does it cost to hand a heap under load to a new process? |
| [`failover`](#failover) | What does the death of a server with 30 GB cost? |
| [`catch-up`](#catch-up) | How much is copied when servers go away and come back? |
| [`big-heap`](#big-heap) | Does a heap of billions of objects survive a lost server and a crash? |
| [`growth`, `past`, `speed-up`, `small-calls`](#a-large-budget-and-a-long-life) | Does a call cost more in a large or an old process? |
| [`outgrow`](#outgrow) | Does a load stall when its heap needs more servers? |
| [`fleet`](#fleet) | Does a pool of hundreds of servers and thousands of heaps still work? |
| [`dataframe`](#dataframe) | How near is an analysis of far data to the same in RAM? |
| [`frame-operations`](#frame-operations) | How long does each DataFrame call take, beside pandas? |
| [`features`](#features) | Which operation is furthest from its standard counterpart? |
| [`containers`](#containers) | What does each container operation cost, element by element? |
| [`scan`](#scan) | How fast is a remote `Vector` read, and what does that cost the main job? |

[`hot-server`, `hot-server-thin`, `server-cores`, `server-store` and `server-disk`](../figures/pool.md#servers), `repair`, `transport`, `write-stream` and others time one part of the
system. `farheap-bench --help` lists them all, and each one's `--help` gives its options.

## Speed targets

Each runs with default settings on an idle machine. A rate holds when `within_budget` is true in three
runs of three, with no search and no retry.

| Case | `farheap-bench` | Target |
|---|---|---|
| The main job | `main-job --rate 14e6` | Holds, with `p999_us` under 500. On any machine, half of `main-job --store ram` holds. |
| Flat keys | `main-job --rate flat@7e6` | Holds |
| Keys that come and go | `churn --rate 4e6 --seconds 60` | Holds |
| Every access a write | `main-job --rate all-writes@5e6` | Holds |
| Values of 2 KiB | `main-job --value 2KiB --rate 2e6` | Holds |
| Four dependent batches | `main-job --rate dependent-batches@6e6` | Holds |
| Seven plain threads | `main-job --rate plain-threads@3e6` | Holds |
| The same, following pointers | `chase` | Holds. With `--apart --rate max`, within 5% of a library that fetches no neighbours. |
| Threads that sleep | `main-job --rate sleeping-threads@4e6 --sleepers 32` | Holds, with as many threads as serve best |
| Two cores | `main-job --cores 2 --rate 2e6` | Holds |
| A server killed | `main-job --rate failure@10.4e6` | `bad_seconds` is at most 2, at 80% of the main job's rate |
| A server paused for good | `main-job --rate pause@10.4e6` | The same |
| A bulk load | `bulk-load --preallocate` | `loaded_per_s` is 6 million |
| A lone miss | `lone-miss` | `ratio_to_bare` is at most 1.15 |
| A lone miss with UDP blocked, or large datagrams lost | `lone-miss --longest-datagram 0`, or 300 | `ratio_to_bare` is at most 2 |
| A server stopped half of the time, or a slow link | `main-job --rate stutter@max --each-second`, or `slow-link@max` | From 2 s after the fault, 90% of the rate before it |
| A hot set that moves | `hot-server --moves 4 --workers 4 --rate 6.5e5 --seconds 4` | `ratio_to_even` is at most 1.25, and `worst_second_p99_us` at most 200 |
| One client among many | `hot-server --rate 7e5 --light` | `light_p99_to_echo` is at most 1.35, and `read_p99_to_echo` 1.5. The `light_client`'s p99 is within 1.25 times that with `--clients 10`. |
| A server's cores | `server-cores` | Its four workers take all of the reads and writes |
| Many clients | `hot-server --rate 7e5` | `p99_us` is within 1.25 times that with `--clients 10` |
| The same, timing only the server | `hot-server-thin` | `p99_to_echo` is at most 1.5 at 55,000 requests a second for each worker, and `p99_us` under 500 at 80,000 |

## What all scenarios share

**The cap** is a memory cgroup with no swap, made beneath the caller's own. Under cgroup v2 the
benchmark must be alone in a delegated group:

Where it may not make a cgroup, and in sanitizer builds, it says so and gives the runtime a budget
of the cap less 20 MiB. The v2 path has been run only in an emulated Linux 6.1 machine.

| Option | Default | |
|---|---|---|
| `--cap` | 512MiB | The measured process's memory limit |
| `--data` | 6400MiB | Bytes of values |
| `--cores` | 8 | For all of the measured process's threads |
| `--servers` | 8 | Memory servers, with one core each |
| `--delay` | 10us | Injected into each round trip, on top of the kernel's |
| `--disk` | off | Servers save to disks, which are folders in `$TMPDIR` |
| `--preallocate` | off | Servers touch all of their memory before they join: 30 GiB at full size |
| `--coordinator-flags` | | Placement settings, such as `'--read-width=8'` |

| Field | |
|---|---|
| `wrong` | Answers that were stale, torn, misplaced or missing |
| `capped_by` | `cgroup v1`, `cgroup v2`, `budget` or `nothing` |
| `limit_mib` | The cap, plus the checker's bookkeeping |
| `peak_memory_mib` | The cgroup's peak, or with no cgroup the peak RSS |
| `peak_rss_mib` | Includes code pages that are charged to whichever cgroup read them first |

## main-job

The checker's two bytes a key are added to the cap. Seven pinned threads run queries, each query in
a task that takes a guard on each key from `HashMap::for_each_ready`. The runtime's background
thread and the flushing thread share the eighth core.

A server that a companion has stopped is the last check's dead server. A pool of two loses none, since
a heap whose owner has crashed opens only where it can have two copies. The other stores are checked in the same process.

| Option | |
|---|---|
| `--search` | The default. Steps down from the flat-out rate with 3 s probes, then confirms with a full run, lowering the rate until one holds. A run that can no longer hold is cut short. |
| `--rate N` | One run at N accesses a second |
| `--rate max` | Flat out: a closed loop that keeps every thread's tasks full |
| `--rate 1e6,flat@search,far@max` | Several runs after one load. `NAME@` picks a companion. |
| `--companion NAME` | The companion for runs that name none |
| `--store` | `farheap`, `ram` or `memcached` |
| `--seconds`, `--probe-seconds`, `--turnovers`, `--skip-check` | Shorten the runs and the warm-up, and leave out the last check |
| `--value` | The mean size of a value (256 B). `--data` stays, so there are fewer keys. |
| `--threads`, `--tasks`, `--unpinned` | Query threads, the most queries in progress on each (32), and their pinning |
| `--sleepers` | The threads of `sleeping-threads` (32) |
| `--each-second` | Adds `queries_each_second`, and `p99_us_each_second`, accurate to 6% |

| Companion | Change |
|---|---|
| `flat` | Zipf 0.8 |
| `all-writes` | Zipf 0.8, and every access is a write |
| `write-bursts` | The same keys with values of mean 64 B and sigma 0.5, and 90% writes. Arrivals come at three times the mean rate for 70 ms, and then at half of it for 280 ms. |
| `mixed-sizes` | The same bytes in values of mean 1 KiB and sigma 1.6: half are under 290 B, one in a hundred is over 11 KiB, and the largest are about 1 MiB |
| `dependent` | Four rounds of four plain dereferences, one after another, with no batch or prefetch call. Each round's keys depend on the values of the last. |
| `dependent-tasks` | The same, with a task for each of a round's four dereferences |
| `dependent-batches` | The same, with each round one batch call |
| `plain-threads` | No tasks, so each thread has one query in progress. An idle thread polls for the next. |
| `sleeping-threads` | A pool of unpinned threads with no tasks, on all of the process's cores. An idle thread takes the next arrival and sleeps until then, so latency includes its waking. |
| `pipelines` | A [`Pipeline`](../../docs/guides/pipelines.md) on each thread, in place of tasks and guards |
| `event-loops` | A Boost.Asio coroutine for each query, on a [`Loop`](../../docs/guides/services.md) for each thread. A timer wakes a sleeping loop for an arrival. Flushes come from another thread. `event-loops@16` is all but idle. |
| `stalls`, `stalled-pipelines` | Four times a second, one query thread is stopped for 2 ms at whatever instruction it has reached |
| `far` | 50 µs injected |
| `no-flush` | Dirty objects leave only by eviction |
| `failure` | The server that answers the most reads is killed, 5 s or a third of the way in |
| `pause` | That server is stopped with SIGSTOP instead, and never resumed |
| `stutter` | That server is stopped for 50 ms in every 100 |
| `slow-link` | All that it sends is delayed by 5 ms |
| `rolling-restart` | Each server in turn is drained, killed and started again. The run lasts until all have been. |

| Store | |
|---|---|
| `ram` | The whole table in local memory, with no cap: a sharded `absl::flat_hash_map` on huge pages, a lock in each value, and a query's cache misses overlapped by prefetching |
| `memcached` | A sharded CLOCK cache under the same cap, with batched write-behind to four pairs of memcached on cores that are kept awake. Queries run in as many tasks as on farheap, and a thread's misses share pipelined multi-gets. Writes are pipelined too. The injected delay follows each answer, while the thread runs other queries. |

The JSON object describes the last run. With more than one, `runs` lists them all, probes included.

| Field | |
|---|---|
| `sustained_per_s` | With `--search`: the result, or 0 if no rate held. `flat_out_per_s` comes with it. |
| `offered_per_s`, `accesses_per_s` | Asked for, and completed |
| `within_budget` | The verdict, from exact counts of late queries |
| `p50_us`, `p99_us`, `p999_us`, `max_us` | A query's latency, accurate to 1% |
| `seconds`, `bad_seconds` | The run's seconds, and those whose p99 missed the budget |
| `cores_used` | The process's CPU time, over the run's length |
| `unserved_queries` | Not yet started when a run 5 s behind was given up. Each counts as late. |
| `flush_max_ms` | The longest flush |
| `miss_ratio`, `mean_miss_us`, `hedged_reads` | Fetches for each access, their mean time, and those asked again |
| `write_backs_per_access`, `paced_ms` | Objects saved for each access, and the time that calls waited for room |
| `packets_per_access`, `bytes_per_access` | What the process sent and received. Each message counts as one packet for each 1,440 bytes or part of them, as on a wire with MTU 1500. TCP's bare acknowledgements are left out. |
| `resident_share_of_cap` | Bytes of resident values, over the cap |
| `pool_bytes_per_value_byte` | The servers' RSS, over the bytes of values |
| `load_s`, `loaded_per_s` | The load, with its flush |
| `reattach_ms`, `check_s`, `dead_servers_in_check` | The last check |
| `full_size` | Whether no option or shortage of cores scaled the job |

To plot p99 against rate:

```sh
for store in farheap ram memcached; do
  build/bin/farheap-bench main-job --store $store --seconds 10 \
      --rate 5e5,1e6,2e6,4e6,6e6,8e6,16e6 > $store.json
done
scripts/plot_latency.py farheap.json ram.json memcached.json --output latency.svg
```

## bulk-load

The main job's load and last check, with no queries between. Seven threads `put` each key once, in a
scattered order, and then flush. `loaded_per_s` counts objects, over the time until that flush ends.

## lone-miss

One thread evicts `--data` (8MiB) of the main job's values from a pool of two servers, and then times
a `find` of each, one after another. No delay is injected. Then two polling threads exchange as many
bare UDP datagrams, of 64 bytes one way and 256 back. The two take turns `--rounds` (5) times.
`p50_us` and the other percentiles are the misses', `bare` has the same for the datagrams, and
`ratio_to_bare` compares the medians.

With `--longest-datagram N` the servers drop every longer packet, and with 0 all. Misses then go over the
stream, and the bare round trips over TCP.

## chase

The main job's cap, data, servers, budget and flushes, on records that are each a chain of four `Ptr`s to nodes of 256 bytes. Seven plain threads make queries of four records, chosen by Zipf 0.99,
with plain dereferences and no hints. `--writes` (0.1) of the accesses rewrite their node. Each node is checked against the count of its writes, under its guard, and every record once more at the end.
That takes 16 bytes for each record, which are added to the cap.

`--rate` (3e6) takes a list, and `max`. With `--apart`, a record's nodes are made in four separate passes, so they are no neighbours.

`farheap-bench shapes --shape NAME` reads other linked shapes flat out, and checks every node. [Servers follow pointers](../servers-follow-pointers.md#other-shapes) describes them.

## demo

`make demo` runs this. A process capped at 48 MiB loads 600 MiB, runs the main job flat out for 5 s,
flushes and is killed. A second process opens the heap and checks every key against what the first
had written. The JSON has the main job's figures and `reattach_ms`.

## churn

The main job's set-up and budget, with other traffic. It runs flat out, then at `--rate`, for
`--seconds` each. The last check is the main job's, by a scan of the table.

| | |
|---|---|
| Keys | Strings of 19 to 56 bytes with long common prefixes |
| Popularity | Zipf 0.9 by age. 20,000 keys a second become the newest, and every 7 s all popularity jumps. |
| Sizes | Log-normal with sigma 1.2, up to 64 KiB. The mean of new values swings between 140 B and 1,130 B every 23 s. |
| Accesses | 70% reads, 25% writes of a new size, and 5% erasures. Erased keys are read, and written again. |

Its JSON has the main job's fields. The checker needs four bytes a key here.

## miss-ratio

Plays the same accesses, in the same order, against a heap on a real pool and against a simulation
of S3-FIFO. The simulation tries promotion after one hit and after two, and reports the better.

| `--workloads` | |
|---|---|
| `main`, `flat` | Zipf 0.99 and 0.8, with 40% writes |
| `shifting` | All popularity moves to other keys, eight times |
| `recent` | New keys keep coming, and cool as they age |
| `scans` | A quarter of the time, ordinary accesses pass over the keys in order |
| `drifting` | Written values grow from a quarter of the usual size to four times it |

`--trace FILE` plays a file of 32-bit keys instead, plain or `.xz`, with values of 4 KiB on average at
most. `--budget` (64MiB) sets the runtime's memory.

| Field of each workload | |
|---|---|
| `miss_ratio` | The product's |
| `s3fifo_miss_ratio`, `ratio_to_s3fifo` | With as many bytes of values as the product kept resident. This compares the policies. |
| `s3fifo_miss_ratio_with_no_overhead` | With the whole budget in values, and its index and queues free |
| `resident_share` | Bytes of resident values, over the budget |

The top-level `ratio_to_s3fifo` is the worst of them.

## dirty-storm

At 40% and then 100% writes, on Zipf 0.8 (`--zipf`), it runs four phases: flat out; a quarter
of that rate; twice it; and twice it with the busiest server stopped for 2 ms in every 4. The peak is
the best throughput of the four. One more thread uses 64 resident objects throughout.

Each query that is due goes to `TaskGroup::spawn` as soon as a thread returns from the last, so only the
library holds the load back. `--tasks` (4,096 a thread) bounds their stacks, and each phase's
`most_queries_in_library` shows whether that was reached. Under a small `--cap`, `spawn` holds back sooner.

| Field | The worst over the phases, which `phases` lists |
|---|---|
| `share_of_peak` | Throughput when twice as much is offered, over the peak |
| `share_of_peak_with_slow_server` | The same with the slow server, still over the healthy pool's peak |
| `p99_us` | A query's latency from its intended start, which grows with the phase's length under overload. A query that was never started counts with its wait so far. |
| `in_library_p99_us` | The same from its `spawn` |
| `longest_stall_ms` | The longest time in which no query thread finished a query |
| `resident_p99_ratio` | The resident thread's p99, over its p99 at a quarter of the rate |

## readers

300 processes read one published table in queries of 16 Zipf keys, and check every byte against their version. One of four servers is killed, a second version is published, and each reader switches to it. The output has the pool's use before, during and after, the worst reader's p99, and the slowest query. Before that, one thread reads flat out as the table's owner, and then as a reader.

## paused-pool

Runs the main job at `--rate` beside a thread that reads and writes resident objects, and stops
every server for `--pause` (10 s). `normal` and `paused` hold that thread's latency and rate, and
`p99_ratio` and `rate_ratio` compare them. `longest_miss_ms` and `flush_max_ms` should be about as
long as the pause, which shows that other threads were stuck.

## full-pool

Fills `--servers` (4) of `--data` (128MiB) each. Two threads then keep trying to grow objects, while a
third reads and overwrites, and a fourth flushes. `still` has `refused_per_s`, `granted_per_s`,
`overwrites_per_s` and `flush_max_ms` with nothing freed, and `freeing` has the same while the third
thread frees one object in 64.

## big-server

Loads `--objects` (20 million) values of `--value` (256 B) into a pool of two. For each count in `--workers` (1,2,4,8) it replaces one server with an empty one of that many workers, and times the repair.
With `--disk` it then fills one that has a disk, and times its restart with each count. Last, it drains that server into a third, kills the peer and checks every key. [One large server](../one-large-server.md) has the results.

## catch-up

Takes servers away for `--away` (2 s) under the main job at `--rate` (2e6), waits until the pool is healthy and has stopped moving shards, and reads every key back.
It has the main job's options for the pool, and deals the servers among `--racks` (4). [Catching up](../figures/pool.md#catching-up) has the results.

| `--absence` | |
|---|---|
| `pause` | The busiest server gets SIGSTOP. This is the default. |
| `crash` | It is killed and started again. Use `--disk`. |
| `stop` | Each rack in turn gets SIGTERM, and is started again once it has ended. Use `--disk`. |

| Field | |
|---|---|
| `held_mb` | The footprint on the servers that went away |
| `taken_by_others_mb` | What the other servers gained meanwhile. Unless a repair began, that is what was missed. |
| `copied_mb`, `copied_share` | What all servers pulled, and that over `held_mb`. It leaves out the writes that substitutes took, and the sources' walks. |
| `longest_return_s` | From a return until the pool is healthy, with the time to load |

## clone

Runs the main job at `--rate` (3.5e6) beside `--transfers` (100) grouped transfers a second: for `--before` (5 s), and then while `farheap heap clone` copies its heap.
`--clone-rate` is that command's `--rate`. It runs on the cores that the process and the servers leave, so leave it two. Every value in the clone must be of a version from the last flush
before it to the end of the run, and the transfers must sum to zero. It uses about 5.5 times `--data` of RAM.

| Field | |
|---|---|
| `clone_s` | The command's time |
| `bad_seconds`, `p99_us` | During the clone |
| `bad_seconds_before`, `p99_before_us` | Under the same load before it |

## failover

Loads `--held-gb` (30) of the main job's values into four servers, of which one is large enough to
get a copy of nearly everything. The cap is the data over 12.5. That server is killed during a flush,
under `--rate` (2e6). The load goes on until every shard has two copies again. Then the busiest
survivor is killed and every key is read back. It uses about 2.8 times `--held-gb` of RAM, and the large server
starts only on a machine with 4.2 times.

| Field | |
|---|---|
| `held_gb`, `pool_gb` | What the server held, keys and overheads included, and all the servers' RSS |
| `longest_miss_ms` | The longest that a query took once started, so an upper bound for any miss. It includes waits for room to write. |
| `longest_read_ms` | The longest read by one more thread, which reads cold keys one after another |
| `saves_resumed_ms` | From the kill until 256 new objects, spread over the shards, are each on two servers |
| `repair_s` | From the kill until the coordinator reports two complete copies of every shard |

## big-heap

Loads `--objects` (50 million) values of `--value` (64 B) on average, and runs the main job's traffic flat out and then at
`--rate`, for `--length` each. A server is lost under that rate. Once the repair has ended, the process flushes, writes on, and is
killed. Another reopens the heap and checks every key. A key with unflushed writes may have any version from its flushed one on.

By itself it starts a pool, and kills a second server with the process. On a running pool it takes two commands, and the
first says when to destroy a server. They need `FARHEAP_KEY_FILE`, and leave a heap named `main-job` behind.

```sh
on="--pool 10.0.0.1:7400 --ledger /dev/shm/ledger --cap 18GiB"   # The ledger takes 2 B a key.
farheap-bench big-heap $on --secret-file pool.secret --objects 2300000000
farheap-bench big-heap $on --check
```

| Field | |
|---|---|
| `load`, `flat_out`, `steady`, `failure` | Each step's `took_s` and the main job's fields. `resident_access` times a thread that uses only resident objects. |
| `failure.repair_s` | From when the coordinator misses the server until every shard has two copies |
| `reopen_s`, `check_s` | Opening after the kill, and the scan of every key |
| `unflushed_keys`, `unflushed_keys_whole` | Keys written after the last flush, and those that kept all their writes |

## outgrow

`--threads` (2) put 256 B values into one heap, until it takes `--fill` (0.8) of `--servers` (24) of `--capacity` (384MiB). Then every entry is checked.
A larger `--budget` (128MiB) is harder, since the credit for unsaved writes fills servers early.

| Field | |
|---|---|
| `load_s`, `longest_64_puts_ms` | The load, and the longest that 64 puts in a row took |
| `stalled_s` | The time in quarter seconds that got under a quarter as far as the upper quartile did |
| `servers_used`, `read_width` | At the end |

## A large budget and a long life

[Performance](../figures/main-job.md#a-large-budget-and-a-long-life) has the figures.

| Scenario | Measures |
|---|---|
| `growth` | Each put while 140 million entries fill a 48 GB budget, in 8 GiB of RAM, with `--spare-cores` (3) for the runtime's threads. Calls over 1 ms are sorted by whether their thread had a page fault or lost its core. The same for gets shows the machine's own stalls. `--close` then times a flush and `close()`. |
| `past` | A resident access with 5% writes, before and after 256 and 2,048 threads have come and gone. The values that a 32 MiB budget keeps, before and after a 4 MiB object is put and erased. |
| `speed-up` | The main job's queries on resident data, with `--few` (7) and `--many` (28) threads, for uniform and Zipf keys, with `--writes` (0.4) and with 5%. The same runs on the `ram` store, and `nothing_shared` is a query's work with no table. Check that `cores` is over `--many`. |
| `small-calls` | Write-backs beside 100 frees a second, `size()` beside another map's dirty objects, `clear` and `remove_root` of 10 million entries, and the first store into a `Cache` of as many after a crash |

## fleet

Starts `--servers` (80) of `--capacity` (32MiB), and `--clients` (300) processes that share `--heaps`
(one each). Of eight or more CPUs, etcd and the coordinator get two, and all else shares the rest.
No delay is injected. [Measurements](../figures/pool.md#many-heaps) has the figures.

| | |
|---|---|
| Heap | Its own 8 MiB runtime, connections and thread, and one `HashMap` of 256 B values. Sizes are log-uniform over a range of `--spread` (16), with mean `--heap-data` (1MiB). |
| Query | `--batch` (16) uniform keys are read together, and 40% of them rewritten. Each object is evicted once it is saved, so nearly every read misses. |
| Load | `--rate` (500) accesses a second for each heap, or flat out with 0. Each heap flushes once a second, and after 1,024 writes. |
| Checks | Every byte of every answer, for content and freshness. At the end, every key and each map's size. |

All heaps open at once (`open_s`) and load (`load_s`). Then `--phases` run in order, and each reports
an object of its own name, with the `records_stored` in etcd meanwhile, and the `mean_read_width`, `most_read_width` and `pool_fullness` at its end. A time is left out if shards
were still moving after `--patience` (30s).

| Phase | What happens | Fields |
|---|---|---|
| `balance` | Waits until no shard has moved for 2.5 s | `fullest_over_mean`, `servers_per_heap` |
| `idle` | Nothing, for `--seconds` | The CPU (`*_cores`) and private memory (`*_mib`) of each kind of process, in all |
| `serve` | The load, for `--seconds` | `packets_per_access`, counted as in `main-job`, and CPU |
| `kill` | Under load, the server with the most reads is killed. At that instant every heap writes 64 objects and flushes. | `saves_resumed_ms` until the last flush ends, `same_saves_with_no_kill_ms`, `repair_s`, `repair_targets`, `largest_share_of_repair` |
| `pause` | The same, but the server only falls silent. It is not among the default phases. | The same |
| `join` | Under load, a server is added | `join_s` until it holds 80% of the mean and nothing is moving |
| `drain` | Under load, the fullest server is drained, then killed | `drain_s`, `drained_mb_per_s`, `leaver_cores`, `drain_targets`, `largest_share_of_drain`, `most_degraded_shards` |
| `crowd` | All heaps grow, a tenth of the pool at a time, until they take `--crowd` (0.9) of its capacity. It is not among the default phases. | |
| `fill` | All heaps grow in rounds, until one gets `PoolFull`. Each round is noted as it starts. | `used_before_refusal`, the share of the space outside the headroom that objects took before that round |

A heap has a UDP socket for each server that it reads from, so 4,000 heaps on one machine need more
local ports than Linux's default 28,232. Widen `net.ipv4.ip_local_port_range`, in a network namespace
if you like.

`fleet-load` runs the same clients alone, against the pool in `FARHEAP_POOL`. Start one on each client
machine, with its own `--name` and a common `--start-at`. It serves for `--seconds`, checks every key
and removes its heaps.

## dataframe

Makes up taxi trips with 18 columns, until one copy takes `--data` as stored (28 bytes a trip), and
asks seven questions: a filtered aggregate, a distinct, three group-bys with computed columns or a
join, a top-k, and a filter that is then joined and sorted. Plain code works out the answers as the
trips are made. It then does the same, with the same code and cores, in a process with no cap where
everything is resident. It needs memory for three times `--data`.

| Field | |
|---|---|
| `seconds`, `worst_seconds` | The median and the worst of `--passes` (3) passes |
| `STEP_s`, `STEP_mib` | Each question's median time and traffic. `ram` has the same fields. |
| `ratio_to_ram` | The time in RAM over the time on far data |
| `agent_speedup`, `agent_bytes_share` | The filtered aggregate through agents, against fetching its rows |

| Option | |
|---|---|
| `--step NAME` | Only that question |
| `--fetching` | Also times every question with agents turned off |
| `--spill` | In place of the questions, a sort, a group-by and a join that keep a row for most trips |
| `--beside RATE` | Runs the main job at that rate, alone and then beside a loop of filtered aggregates over `--frame` (1GiB) of trips. The fields are the main job's, with `without_agents` and `agent_gb_per_s`. |

## frame-operations

Times each `DataFrame` call on three made-up tables: `--rows` (4 million) rows of ten mixed columns,
and a fiftieth as many rows of 500 columns and of 1 KiB strings. `--cap` is the runtime's budget here,
so the batches that go in and out do not count. Each `TABLE.CALL_ms` is the median of `--passes` (3),
and `wrong` counts results with the wrong number of rows. `--only` takes the start of a name.

`--csv FOLDER` leaves the tables there, and `scripts/pandas_operations.py FOLDER` then times the same
calls in pandas.

## features

Times the operations of the pointers, `HashMap`, `Cache`, `Vector`, `Queue`, `List` and `Heap`, for
each of `--sizes` (8 B to 16 MiB), with one thread and with `--threads` (8). A subject has 100,000
objects or 64 MiB, times `--scale`. `--groups` picks among them. Each of `rows` has `operation`,
`object_bytes`, `objects`, `threads`, `place`, `ns`, `beside`, `beside_ns` and `ratio`.

| `place` | Beside |
|---|---|
| `cached` | The standard counterpart, on 16 objects that stay in the CPU's cache |
| `resident` | The standard counterpart, on all the objects. Where threads change its structure, it has a mutex. |
| `remote` | A bare UDP round trip or TCP stream on loopback, measured in the same run |

Times are for one call on its own thread, or for one object where a call covers many.

## containers

Runs each operation of `Vector`, `Queue`, `List` and `Cache` over a whole container, with the same
code for its standard counterpart, and compares their checksums. `--elements` sets the size, and
`--threads` how many share one container. A standard container gets a mutex where threads change its
structure. Each of `operations` has `std_ns`, `resident_ns` and `remote_ns`: wall time over all
threads' operations. For `remote_ns` the heap is reopened first, so it includes the first touch of
local memory.

## transfers

Moves money between 64 B accounts in a `HashMap` of `--data` bytes, under two write guards and in
[atomic groups](../../docs/guides/groups.md) by turns. Popularity falls as one over the rank, unless `--uniform`. Each turn lasts
`--seconds` and ends with a flush. It reports the medians, `plain_per_s` and `grouped_per_s`, and their `ratio`,
and checks the total after a reopening.

## ordered-map

Runs the same code on an `OrderedMap` and an `absl::btree_map` of `--data` bytes of 16 B entries, on one thread,
and checks each answer. `--budget` is the far map's local memory. Each operation has `ns`, `btree_map_ns` and `misses`.

## service-calls

Times calls that could move far more than they need, on one thread, with `--data` bytes behind a `--budget`. Each result has
`ns`, `bytes_in` and `bytes_out` for one call, and includes the flush after the last. `--only` picks a part.

| Part | What it does |
|---|---|
| `index` | Builds an inverted index over `--terms` terms of a Zipf law, in a `std::unordered_map` of vectors and in a `ListMap` |
| `cache` | Stores into a full `Cache` of `--page` byte values, and tests, overwrites and erases remote entries |
| `loop` | Loops over a map, alone and beside a thread that writes and flushes each millisecond |
| `vector` | Reads at random and scans, with chunks of 32 KiB and of 512 B |
| `sort` | Gives the p99 of back-to-back lookups, alone and beside another thread's `sort` |

## scan

Sums a `Vector` of `--vector` bytes with spans, `scan()`, forward and backward iterators, and every
third chunk. Each has the median `gb_per_s` of `--passes`, and `ratio_to_transport`, which counts only
the bytes that were fetched. The transport's figure is the faster of one TLS stream and one datagram
channel, with a core at each end, measured in the same run. `--sort own` or `--sort std` then sorts it,
with `Vector::sort` or `std::sort`, and adds `sort_ns_per_element`.

With `--beside RATE`, it runs the main job at that rate `--passes` times alone, and after each of those
with a scan on one of the job's cores. The fields are those of the run with the median p99.
`without_scan` is the same for the runs alone, and `runs` has every run with the scan.

## Cores

Cores come from the affinity mask. The measured process takes
the first `--cores`, the servers the next one each, and etcd and the coordinator the rest, or else
the servers'. With too few, both sides get fewer in proportion. With under four, all share them.
