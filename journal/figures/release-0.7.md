# Figures of release 0.7.0

Every run behind [Performance](../../docs/performance.md), at commit bfefbbc6, with default settings. None was repeated for a better result, or left out. No answer was wrong.

Each part ran on a fresh virtual machine with 32 vCPUs of AMD EPYC (family 25, no AVX-512) and 128 GiB, under `taskset -c 8-31` unless stated.
Each figure in a list is one run. *Waited* is how long the host kept the machine waiting, summed over its CPUs, during one round of a table's runs.

## In turn with 0.6.0

The two releases took turns, three times each, on a calm host. The rounds of 0.6.0 (7849772b) waited 0.32, 0.14 and 0.14 s, and those of 0.7.0 waited 0.19, 0.18 and 0.17 s.

`main-job --rate RATE`, for 60 s, with the last check of every key after a crash and a server's death:

| | 0.6.0 at `7e6` | 0.7.0 at `12e6` |
|---|---|---|
| Held | No, yes, yes | Yes, no, yes |
| Bad seconds, of which three are allowed | 5, 0, 0 | 3, 4, 0 |
| p50, µs | 62, 57, 58 | 58, 58, 55 |
| p99, µs | 163, 142, 145 | 169, 184, 153 |
| p99.9, µs | 291, 254, 227 | 264, 289, 226 |
| Longest query, ms | 1.4, 2.0, 1.3 | 2.1, 1.9, 5.8 |
| Longest flush, ms | 666, 526, 580 | 737, 749, 721 |
| Misses, % | 19.1, 18.9, 18.9 | 18.6, 18.6, 18.5 |
| Packets an access | 0.13, 0.14, 0.14 | 0.13, 0.13, 0.13 |
| Peak memory, MiB | 486, 486, 487 | 488, 488, 483 |
| Pool bytes for each byte of value | 2.48 | 2.48 |
| Load, s | 13.2, 5.5, 6.2 | 5.1, 5.0, 5.0 |

**So 12 M/s does not hold by the rule of three in three.** One run had one bad second too many.

Flat out, for 6 s a rate after one load, with the last check. Pipelines ran first, and the two rows of 0.7.0 for `flat` and `all-writes` in tasks ran last. Ratios are of medians.

| | M/s | Over 0.6.0's tasks | p99, µs | Longest query, ms | Longest flush, ms |
|---|---|---|---|---|---|
| Tasks, 0.6.0 | 10.62, 13.83, 13.19 | | 244, 200, 203 | 13, 14, 15 | 735, 729, 737 |
| Tasks, 0.7.0 | 15.31, 14.49, 15.28 | 1.16 (goal: 1.25) | 193, 198, 184 | 4.5, 1.7, 5.0 | 712, 703, 721 |
| Pipelines, 0.6.0 | 8.52, 10.06, 9.12 | 0.69 | 1,052; 845; 1,001 | 8.3, 2.6, 2.0 | 678, 640, 709 |
| Pipelines, 0.7.0 | 18.67, 18.81, 19.75 | 1.43 (goal: 1.5) | 287, 270, 259 | 1.0, 1.4, 2.6 | 762, 726, 766 |
| `flat`, 0.6.0, in tasks | 7.21, 7.82, 6.41 | | 496, 471, 567 | 41, 41, 40 | 854, 720, 914 |
| `flat`, 0.7.0, in tasks | 8.18, 8.23, 8.46 | 1.14 | 416, 414, 439 | 40, 20, 37 | 690, 660, 716 |
| `flat`, 0.7.0, in pipelines | 11.91, 11.54, 12.26 | 1.65 (goal: 1.5) | 466, 482, 452 | 1.3, 1.6, 1.0 | 723, 726, 734 |
| `all-writes`, 0.6.0, in tasks | 5.10, 5.54, 4.74 | | 7,861; 3,887; 8,732 | 87, 41, 101 | 797, 776, 780 |
| `all-writes`, 0.7.0, in tasks | 5.94, 5.92, 6.00 | 1.16 | 1,337; 938; 1,096 | 46, 22, 47 | 888, 803, 813 |
| `all-writes`, 0.7.0, in pipelines | 7.96, 7.16, 8.03 | 1.56 (goal: 1.5) | 664, 970, 676 | 11, 19, 6.3 | 778, 792, 799 |

Pipelines make 2.06 times their rate in 0.6.0, and 1.23 times that of today's tasks. Part of each gain is [the benchmark's own](../turns.md#the-benchmarks-own-gains).

`chase --apart --writes 0.4 --seconds 20 --skip-check`, in the same rounds:

| | M/s | p50, µs | p99, µs | Bad seconds |
|---|---|---|---|---|
| Flat out, 0.6.0 | 1.07, 1.10, 1.11 | 104, 102, 103 | 350, 337, 332 | 20, 20, 20 |
| Flat out, 0.7.0: 2.9 times (goal: 2.5) | 3.36, 3.19, 3.12 | 32, 33, 33 | 116, 123, 126 | 0, 0, 0 |
| Then at `1.2e6`, which held | 1.20 | 32, 34, 33 | 113, 128, 121 | 0, 0, 0 |

## Lower rates, and failures

The plan was fixed beforehand: 11 M/s three times, then 10 M/s three times unless that held, and failures at 80% of the last rate tried.
**This machine's host was crowded at first,** and calmed down over ten minutes. Neither rate held. The first two runs fell 5 s behind, and were given up after about 20 s.
Every key was checked at the end.

| `main-job --rate` | Waited, s | M/s | p50, µs | p99, µs | Bad seconds | Longest query, ms | Longest flush, ms | Held |
|---|---|---|---|---|---|---|---|---|
| `11e6`, 60 s | 194, 132, 91 | 8.31, 8.13, 10.66 | 2,015,321; 2,415,180; 5,347 | 4,948,538; 4,943,510; 1,874,990 | 20, 19, 60 | 5,045; 5,056; 1,904 | 839, 912, 854 | 0 of 3 |
| `10e6`, 60 s | 83, 12, 6.1 | 10 | 101, 81, 75 | 50,810; 231; 197 | 60, 42, 23 | 124, 3.8, 3.8 | 781, 725, 724 | 0 of 3 |
| `tasks@9e6` | The same rounds | 9 | 105, 97, 96 | 1,000; 223; 233 | 19, 16, 18 | 11, 2.8, 3.5 | 722, 724, 731 | 0 of 3 |
| `dependent-batches@2e6` | The same | 2 | 100, 88, 83 | 313, 218, 208 | 20, 20, 14 | 40, 2.8, 7.8 | 242, 199, 205 | 0 of 3 |
| `plain-threads@2e6` | The same | 2 | 48, 40, 40 | 10,040; 115; 112 | 16, 0, 0 | 31, 2.6, 2.1 | 234, 199, 203 | 2 of 3 |
| `all-writes@2e6` | The same | 2 | 63, 63, 59 | 205, 199, 178 | 13, 7, 0 | 4.7, 2.8, 2.8 | 674, 675, 702 | 1 of 3 |
| `failure@8e6` | 2.0, 0.19, 0.20 | 8 | 72, 54, 62 | 188, 152, 157 | 3, 0, 0 | 3.0, 3.7, 2.3 | 694, 507, 698 | 2 of 3 |
| `pause@8e6` | The same rounds | 8 | 92, 74, 80 | 258; 189; 33,028 | 18, 1, 11 | 4.6, 6.5, 68 | 1,157; 935; 1,162 | 1 of 3 |
| `2e6 --cores 2` | The same | 2 | 64, 68, 66 | 175, 180, 180 | 1, 2, 2 | 2.3, 1.6, 2.1 | 679, 679, 678 | 1 of 3 |
| `failure@2e6 --disk` | The same | 2 | 45, 47, 49 | 173, 178, 176 | 1, 0, 0 | 2.9, 6.3, 2.6 | 795; 1,265; 1,186 | 1 of 3 |

Runs last 20 s unless stated. The four from `tasks` on shared one load, in that order. So did `failure` and `pause`, with the killed server restarted and the pool healthy between them.

- The third run of `pause` had a p99 of 33 ms on a calm host. That is not traced.
- With `--disk`, the goal of at most two bad seconds and no query over 20 ms is met, but two flushes took over 1 s.
- `main-job --flash` with files of the default size did not start, in six tries of six: a server ended with status 3, and its log was empty. The files probably did not fit, at about 95 GB on a disk with 80 GB free. The later runs give `--flash-per-byte 2.9`.

## Flash, and everyday traffic

A third machine ran this section and all that follow it, up to the other stores. Answers were checked as they came, but only the first run on flash checked every key at the end. All eight servers' flash files shared one virtual disk.

| `main-job` | Waited, s | p50, µs | p99, µs | Bad seconds | Longest query, ms | Longest flush, ms | Held |
|---|---|---|---|---|---|---|---|
| `--flash --flash-per-byte 2.9 --rate 2e6`, 60 s | 4.6, 0.06, 0.04 | 61, 46, 46 | 167, 122, 120 | 5, 0, 0 | 6.2, 1.2, 4.1 | 229, 225, 218 | 2 of 3 |
| The same at `4e6`, 20 s | 0.33 | 63 | 163 | 2 | 3.4 | 349 | 0 of 1 |
| Then `failure@2e6`, 20 s | The same round | 85 | 96,873 | 15, all that followed the death | 145 | 348 | 0 of 1 |
| `churn --rate 2e6`, a scenario of its own | 0.09, 0.16, 0.11 | 69, 82, 73 | 170, 238, 193 | 1, 11, 3 | 6.2, 11, 12 | 242, 456, 305 | 1 of 3 |
| `--rate write-bursts@2e6` | The same rounds | 38, 41, 37 | 110, 124, 103 | 0, 0, 0 | 0.7, 4.1, 0.5 | 578, 610, 622 | 3 of 3 |
| `--rate mixed-sizes@2e6` | The same | 39, 43, 40 | 120, 131, 119 | 0, 0, 0 | 5.3, 8.2, 6.6 | 392, 392, 389 | 3 of 3 |
| `--rate 2e6 --value 2KiB` | The same | 45, 49, 45 | 132, 154, 111 | 0, 0, 0 | 3.0, 6.2, 4.1 | 602, 619, 587 | 3 of 3 |
| `--rate dependent@2e6` | 0.11 | 100 | 269 | 20 | 5.1 | 190 | 0 of 1 |
| Then `no-flush@2e6` | The same round | 37 | 108 | 0 | 0.5 | | 1 of 1 |
| Then `far@2e6` | The same | 77 | 154 | 0 | 0.5 | 694 | 1 of 1 |

Runs last 20 s unless stated. With flash at 2 M/s the pool used 1.499, 1.498 and 1.497 B of RAM for each byte of value. `churn` first ran flat out, at 4.61, 4.60 and 4.45 M/s.

## One hot server

These and the calls below had all 32 vCPUs, and shared three rounds that waited 0.42, 0.99 and 6.3 s.

| | p50, µs | p99, µs | The echo's p99, µs | Ratio | Goal |
|---|---|---|---|---|---|
| `hot-server --clients 1000 --rate 7e5 --seconds 20` | 35, 39, 50 | 161, 166, 255 | | | 150 µs: missed |
| `hot-server-thin`, at 55,000 for each worker | 12, 12, 11 | 50, 53, 49 | 32, 31, 31 | 1.57, 1.69, 1.58 | 1.5 times: missed |
| At 80,000 | 14, 15, 13 | 67, 66, 63 | 41, 44, 38 | 1.62, 1.52, 1.64 | 500 µs: met |

## Calls

`features --groups pointers,maps --sizes 256 --threads 1`, in nanoseconds. A map's resident reads and updates look slower than [in 0.6.0](#single-operations-in-060), but the two did not run on one machine.

| Operation | In the CPU's cache | Resident | Remote |
|---|---|---|---|
| `Ptr` read | 25, 26, 28 | 307, 273, 202 | 16,239; 12,776; 12,467 |
| `make` | | 576, 466, 540 | |
| `free` | | 421, 333, 343 | |
| `HashMap<uint64>` `put` of a new key | | 336, 330, 314 | |
| `find` | 25, 43, 25 | 359, 390, 325 | 18,126; 15,520; 11,355 |
| `get` | | 478, 376, 370 | |
| `update` | | 487, 424, 397 | |
| `find_many`, for each key | | | 862, 710, 690 |
| An entry of a loop | | 251, 242, 240 | 361, 356, 285 |

`containers --elements 8388608 --threads 1`, in nanoseconds:

| Container | Operation | `std` | Resident | Remote |
|---|---|---|---|---|
| `Vector<uint64_t>` | push_back | 11, 12, 14 | 7.0, 7.7, 6.5 | 10, 7.7, 7.0 |
| | read at random | 20, 20, 20 | 227, 226, 238 | 355, 328, 331 |
| | scan() | 0.45, 0.43, 0.47 | 1.1, 1.4, 1.2 | 4.8, 4.0, 4.1 |
| | sort() | 72, 72, 72 | 112, 107, 115 | 110, 113, 110 |
| `Vector<string>` | push_back | 90, 81, 82 | 366, 356, 296 | 416, 444, 360 |
| | read at random | 19, 5.4, 15 | 370, 278, 362 | 23,035; 22,697; 22,589 |
| `Queue<uint64_t>` | push_back | 9.6, 6.7, 6.9 | 10, 11, 6.7 | 8.3, 7.9, 11 |
| | pop_front | 1.7, 1.1, 1.5 | 9.8, 10, 12 | 26, 15, 17 |
| `List<uint64_t>` | push_back | 18, 76, 43 | 965; 915; 1,192 | 804, 975, 856 |
| | iterate | 2.5, 2.5, 3.5 | 240, 175, 190 | 1,082; 1,367; 1,445 |
| `Cache<uint64_t,string>` | put new | 202, 198, 172 | 913; 1,421; 1,397 | 1,410; 1,415; 875 |
| | get | 140, 131, 156 | 362, 385, 227 | 15,151; 15,081; 15,330 |

## Other jobs

There was time for one run of each. All but `reader-rate` had all 32 vCPUs.

| Command | Waited, s | Result |
|---|---|---|
| `failover --held-gb 30` | 0.33 | The server held 38 GB. Two copies again in 18.6 s, and saves in 148 ms. The longest read took 0.9 ms, and the longest query 4.1. The p99 was 165 µs, with one bad second of 21. |
| `reader-rate --length 3s` | 0.11 | A reader made 23.88, 24.48 and 23.99 M/s, in turn with an owner's 24.43, 24.86 and 24.41. That is 98%, where the goal is 100. |
| `dataframe` | 0.04 | 240.7 million rows. The median pass took 1.14 s and the worst 1.23, against 0.97 in RAM. |
| `scan --vector 1GiB --cap 128MiB` | The same round | 2.61 GB/s by spans, 2.46 by `scan()`, and 2.11 by forward iterators |
| `transfers --threads 4` | The same | 1.87 million groups a second, against 4.81 million plain transfers |

`redeploy`, `clone`, `fleet` and `big-heap` were not run. Nor was 0.6.0, for anything but the first section.

## RAM, memcached and the first working version

These ran on the same day, at the earlier commit f4c80f74, with `--skip-check`, on a calm host that kept the machine waiting for 0.1 s. The two stores ran at full size, for 8 s a rate, where one bad second fails a run.

| `main-job --store` | Flat out, M/s | Rate | p99, µs | Bad seconds | Held |
|---|---|---|---|---|---|
| `ram` | 31.40, 32.12, 31.35 | `28e6` | 64, 71, 99 | 0, 2, 0 | 2 of 3 |
| | | `24e6` | 38, 45, 48 | 0, 0, 0 | 3 of 3 |
| `memcached` | 2.49, 2.08, 2.21 | `5e5` | 199, 210, 210 | 3, 7, 6 | 0 of 3 |
| | | `3e5` | 178, 195, 183 | 0, 2, 0 | 2 of 3 |

The [first working version](../first-working.md), 8b1fb26, cannot load the whole job. In turn with it, `main-job --cap 128MiB --data 1600MiB --seconds 4 --rate max` made 14.78, 17.67 and 14.91 M/s against its 5.94, 5.94 and 5.93. That is 2.5 times, by the medians.

## What the manual had before

These figures left the manual with this release. [The reworked core](../faster-core-0.7.md#the-finished-core) has those of the earlier builds of 0.7.

### Single operations in 0.6.0

Release 0.6.0: `features --groups pointers,maps --sizes 256 --threads 1`, as the median of three runs. Times often move by half between runs.

| Operation | Time |
|---|---|
| `Ptr` read, in the CPU's cache (goal: 15 ns, **missed**) | 36 ns |
| `Ptr` read, resident | 0.34 µs |
| `Ptr` read, remote | 17 µs |
| `make`; `free` | 0.66 µs; 0.38 µs |
| `HashMap` `put` of a new key | 0.31 µs |
| `HashMap` `find`; `get`; `update`, resident | 0.25 µs; 0.32 µs; 0.34 µs |
| `HashMap` `find`, remote | 17 µs |
| `HashMap` `find_many`, remote, for each key | 0.90 µs |
| An entry of a loop over a `HashMap`, resident; remote | 0.22 µs; 0.50 µs |

### Containers in 0.6.0

Release 0.6.0: `containers --elements 8388608 --threads 1`, in nanoseconds for each operation, as the median of three runs. "Remote" starts with nothing resident.

| Container | Operation | `std` | Resident | Remote |
|---|---|---|---|---|
| `Vector<uint64_t>` | push_back | 14 | 8.4 | 7.5 |
|  | read at random | 21 | 255 | 358 |
|  | scan() | 0.6 | 1.0 | 4.2 |
|  | sort() | 74 | 114 | 117 |
| `Vector<string>` | push_back | 83 | 453 | 340 |
|  | read at random | 14 | 346 | 25,825 |
| `Queue<uint64_t>` | push_back | 9.4 | 10 | 7.6 |
|  | pop_front | 1.1 | 13 | 19 |
| `List<uint64_t>` | push_back | 41 | 1,343 | 1,265 |
|  | iterate | 3.2 | 126 | 1,367 |
| `Cache<uint64_t,string>` | put new | 247 | 1,059 | 1,299 |
|  | get | 144 | 392 | 17,882 |

### Other jobs up to 0.5.0

Each is one run, of release 0.5.0 or earlier.

| Command | Result |
|---|---|
| `dataframe` | Seven queries of 241 million rows, 12.5 times the memory limit, take 1.31 s, against 0.98 s in RAM. |
| `scan --vector 1GiB --cap 128MiB` | One thread reads a remote `Vector` at 1.75 GB/s. |
| `transfers --threads 4`, on busy cores | 1.5 million atomic groups a second, against 3.3 million pairs of plain writes |
| `redeploy` | A handover pauses writes for about 20 ms, and loses none. |
| `clone --cores 6`, on busy cores | A heap is cloned at 390 MB/s, while its owner's p99 rises from 106 to 201 µs. |
| `big-heap --objects 2300000000`, on 24 servers' machines | 2.3 billion objects load in 15 minutes. Repair after a lost server takes 146 s. |
| `fleet --servers 256 --heaps 4000`, with tiny heaps | All heaps open in 4.5 s, and have all saved again 1.1 s after a server is killed. |
