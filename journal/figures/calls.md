# Figures up to 0.6: single calls

The manual held these figures until release 0.7. Each section names its release and machine.

[Performance](../../docs/performance.md) has the main benchmark, and `Ptr` and `HashMap`. This page has the other calls.
[Benchmarks](../../docs/internals/benchmarks.md) defines each command.
The first table is of release 0.6.0. **All other figures on this page are of 0.5.0 or earlier.**

## Containers

These are runs over loopback with 10 µs injected, on a virtual machine with 32 vCPUs of AMD EPYC without
AVX-512. Times move by up to two times between runs.

`farheap-bench containers --elements 8388608 --threads 1`, in nanoseconds for each operation, as the median of three runs of commit `e0157b85`, shortly before the release, on an idle machine.
"Remote" starts with nothing resident. `std::sort` gets only the first part of the vector, and runs inside `rearrange`.
[The journal](../cost-of-the-fixes-0.6.md#single-calls) has each run, beside 0.5.0's.

| Container | Operation | `std` | Resident | Remote |
|---|---|---|---|---|
| `Vector<uint64_t>` | push_back | 14 | 8.4 | 7.5 |
|  | write in order | 1.7 | 72 | 89 |
|  | read in order | 0.8 | 2.9 | 9.1 |
|  | read at random | 21 | 255 | 358 |
|  | iterate | 0.5 | 2.3 | 7.8 |
|  | scan() | 0.6 | 1.0 | 4.2 |
|  | sum spans | 0.6 | 0.8 | 6.9 |
|  | std::sort | 66 | 2,413 | 1,861 |
|  | sort() | 74 | 114 | 117 |
| `Vector<string>` | push_back | 83 | 453 | 340 |
|  | write in order | 29 | 266 | 1,525 |
|  | read in order | 2.1 | 140 | 1,419 |
|  | read at random | 14 | 346 | 25,825 |
|  | iterate | 1.2 | 128 | 1,394 |
|  | scan() | 0.8 | 127 | 1,616 |
|  | std::sort | 108 | 13,727 | 22,455 |
|  | sort() | 207 | 1,523 | 2,583 |
| `Queue<uint64_t>` | push_back | 9.4 | 10 | 7.6 |
|  | iterate | 0.8 | 3.4 | 9.1 |
|  | scan() | 0.9 | 1.1 | 4.5 |
|  | pop_front | 1.1 | 13 | 19 |
|  | push_back and pop_front | 2.0 | 17 | 23 |
|  | push_front | 3.4 | 154 | 166 |
| `Queue<string>` | push_back | 33 | 432 | 347 |
|  | iterate | 6.0 | 144 | 1,368 |
|  | scan() | 5.7 | 144 | 1,390 |
|  | pop_front | 16 | 431 | 2,133 |
|  | push_back and pop_front | 84 | 895 | 827 |
|  | push_front | 48 | 577 | 557 |
| `List<uint64_t>` | push_back | 41 | 1,343 | 1,265 |
|  | iterate | 3.2 | 126 | 1,367 |
|  | scan() | 2.1 | 136 | 1,427 |
|  | pop_front | 15 | 1,275 | 2,435 |
|  | push_back and pop_front | 20 | 2,167 | 3,652 |
|  | push_front | 14 | 1,420 | 1,265 |
| `Cache<uint64_t,string>` | put new | 247 | 1,059 | 1,299 |
|  | put again | 142 | 371 | 1,648 |
|  | get | 144 | 392 | 17,882 |

The same with `--threads 8`, in nanoseconds of wall time for each operation, is one run of 0.5.0 or earlier, while one other core was busy.
The standard container has a mutex where the threads change its structure.

| Container | Operation | `std`, 8 threads | Resident, 8 threads |
|---|---|---|---|
| `Vector<uint64_t>` | push_back | 66 | 154 |
|  | read in order | 0.2 | 0.5 |
|  | read at random | 4.6 | 37 |
|  | write in order | 0.3 | 14 |
|  | iterate | 0.1 | 0.3 |
|  | scan() | 0.1 | 0.3 |
| `Vector<string>` | push_back | 338 | 579 |
|  | iterate | 0.4 | 38 |
| `Queue<uint64_t>` | push_back | 79 | 153 |
|  | pop_front | 55 | 87 |
|  | push_front | 93 | 137 |
| `Queue<string>` | pop_front | 193 | 323 |
| `List<uint64_t>` | push_back | 177 | 998 |
|  | iterate | 3.7 | 31 |
|  | pop_front | 186 | 800 |
| `Cache<uint64_t,string>` | get | 48 | 95 |
|  | put again | 797 | 99 |
|  | put new | 1,373 | 2,474 |

`farheap-bench scan --vector 1GiB --cap 128MiB --sort own`, on one thread, as the median of three passes.
In the same run a datagram channel made 1.56 GB/s, and a TLS stream 1.08; both depend on
[the processor's cipher](../../docs/operating/security.md). The share is of the faster, and counts only the bytes that were fetched.

| Remote pass | GB/s | Worst pass | Share of the transport (goal: 80%) |
|---|---|---|---|
| Spans | 1.86 | 1.85 | 111% |
| `scan()` | 1.75 | 1.74 | 105% |
| Iterators, forward | 1.55 | 1.53 | 93% |
| Iterators, backward | 1.38 | 1.36 | 83% |
| Spans of every third chunk | 1.25 | 1.23 | 75%: **missed** |

`sort()` then took 132 ns an element on that vector, which is eight times the cap.

A scan beside the main job is paced. Measured on version 0.2.0, it made 0.46 GB/s, and the job's p99 at 2 M accesses a second
was 133 to 150 µs, against 135 to 143 µs alone (three runs of each from `farheap-bench scan --beside 2e6 --vector 1GiB --seconds 5`).

## OrderedMap

From `farheap-bench ordered-map`, in nanoseconds on one thread, for 8 B keys and values. Each is one run on 16 vCPUs of AMD EPYC while
the other 16 were overloaded, with 2 servers over loopback. "Resident" has the defaults, which give 2 million entries.
"Mostly remote" has a million, with `--data 16MiB --budget 8MiB --lookups 100000`.

| Operation | `absl::btree_map` | Resident | Mostly remote |
|---|---|---|---|
| Insert, in order | 100 | 520 | 420 |
| Insert, at random | 940 | 1,400 | 19,000 |
| Look up | 1,050 | 1,400 | 23,000, with 0.79 misses |
| `lower_bound` and 100 entries | 5,600 | 5,000 | 50,000 |
| Loop over all, for each entry | 45 | 22 | 35 |
| The same, reversed | 58 | 22 | 31 |
| Erase, at random | 930 | 1,460 | 25,000 |

## Groups

From `farheap-bench transfers`, in millions of transfers a second between 64 B accounts, with 4 servers over loopback.
Each is the median of three turns of a second, on 16 vCPUs of AMD EPYC while the other 16 were overloaded. Rates
move by a third between runs. The goal is half of the rate under two write guards.

| Options | Accounts | Guards | Groups | Ratio |
|---|---|---|---|---|
| `--data 64KiB` | 1,024, in the CPU's cache | 6.1 | 1.6 | 0.25 |
| none | A million, resident | 1.0 | 0.67 | 0.65 |
| `--threads 4` | The same | 3.3 | 1.5 | 0.46 |
| `--threads 4 --uniform` | The same | 2.4 | 0.99 | 0.42 |
| `--threads 4 --tasks 16 --data 256MiB --cap 64MiB` | Mostly remote | 0.58 | 0.79 | 1.35 |

## DataFrame

These are single runs over loopback, on a virtual machine with 32 vCPUs of AMD EPYC without AVX-512.

### An analysis

`farheap-bench dataframe` has 241 million trips, 12.5 times the cap, with 8 cores for the process and
8 for the servers. Times are the median of three passes.

| Question | Far | All resident | Moved |
|---|---|---|---|
| Filtered aggregate | 0.138 s | 0.117 s | 2.8 MiB |
| Distinct | 0.113 s | 0.082 s | 2.6 MiB |
| Mean speed by hour | 0.293 s | 0.227 s | 2.8 MiB |
| Tips by weekday and payment | 0.254 s | 0.193 s | 2.9 MiB |
| Group by zone, join, group again | 0.146 s | 0.098 s | 4.2 MiB |
| Top 100 | 0.061 s | 0.037 s | 3.0 MiB |
| Filter, join and sort | 0.294 s | 0.224 s | 37.4 MiB |
| A whole pass (the worst) | 1.31 s (1.46) | 0.98 s (0.99) | |

| Target | Measured |
|---|---|
| 80% of the speed in RAM | 75%: **missed** |
| A filtered aggregate through agents moves under 1% of the bytes | 0.04% |
| and is 3 times as fast as fetching | 7.0 times |

A server has a fixed cost for each row group, beyond the query's own work, which weighs most on light questions.

### Each call

These are milliseconds, from `farheap-bench frame-operations` and `scripts/pandas_operations.py` (pandas 1.5.3).
**The large runs do not have equal cores:** pandas uses one, with all its data in RAM, and farheap has
8 and 8 servers, with a budget of 512 MiB. The small runs
(`--rows 10000 --passes 15 --servers 2 --cores 2`) have two cores, and everything is resident.
The wide table and the long strings have a fiftieth of the rows.

Each time is the median of 15 passes in the small runs. In the large ones, farheap made three passes, and pandas one,
over the first table only. farheap had the machine to itself, and pandas ran while other cores were busy.

| Call | 4 million rows | In pandas | 10,000 rows | In pandas |
|---|---|---|---|---|
| `read_csv` (519 MB) | 361 | 6,197 | 5.5 | 16 |
| `write_csv` | 446 | 24,644 | 8.0 | 51 |
| Sum of a column | 4.6 | 4.4 | 0.11 | 0.05 |
| Count by `contains` | 15 | 640 | 0.32 | 1.7 |
| Filter half, and collect | 125 | 137 | 0.80 | 0.39 |
| Gather 1% | 29 | 12 | 0.10 | 0.10 |
| Group-by, 10 groups | 12 | 58 | 0.23 | 3.2 |
| Group-by, a group for 4 rows | 94 | 565 | 0.52 | 3.4 |
| The same, by a string | 170 | 2,310 | 0.80 | 4.7 |
| Distinct rows | 735 | 9,084 | 2.4 | 7.1 |
| Top 100 | 8.2 | 199 | 0.35 | 1.8 |
| Top 2.5% | 42 | 260 | 0.45 | 1.8 |
| Sort 2 columns | 135 | 914 | 0.47 | 1.4 |
| Sort 10 columns | 560 | 1,447 | 1.7 | 1.8 |
| The same, by a key of 10 values | 463 | 612 | 1.7 | 1.2 |
| The same, by a string | 602 | 8,304 | 2.3 | 8.3 |
| Join to 1,000 rows | 257 | 1,383 | 1.6 | 3.1 |
| Join one to one | 146 | 1,985 | 0.67 | 2.1 |
| Join, one key having half the rows | 196 | 1,667 | 0.67 | 2.9 |
| Join to itself, then group-by | 130 | 2,874 | 0.68 | 5.8 |
| 500 columns: `read_csv` | 458 | | 8.2 | 23 |
| 500 columns: filter | 56 | | 0.93 | 0.40 |
| 500 columns: sort | 317 | | 1.2 | 0.36 |
| 1 KiB strings: sort | 37 | | 0.15 | 0.22 |
| 1 KiB strings: group-by | 59 | | 0.08 | 0.70 |

On the wide table, pandas filters and sorts faster. A call whose intermediates outgrow the budget is bound
by the connections to the pool.

### Beside the main job

Beside the main job at 2 M accesses/s, a loop of filtered aggregates
covered 5.0 GB of a frame a second, and the job's p99 was 124 µs, against 115 µs alone. That was measured on version 0.2.0, in one run of
`farheap-bench dataframe --beside 2e6 --seconds 10` over loopback, on 16 of a virtual machine's 32 vCPUs of AMD EPYC.
