# What the correctness fixes of 0.6 cost

**In release 0.6.0, pipelines have lost about a quarter of their flat-out rate,** from 12.1 to 8.8 M/s, and are slower than tasks. At 8 M/s their median p99 went from 206 µs to 8.8 ms, and one run fell behind.
Tasks show no cost flat out. The repair of a server with 38 GB may be slower: 19.5 to 41.2 s, against 18.5 to 21.3.
Some single calls cost two to four times as much: `std::sort` of strings, a write over a remote string, a `SharedPtr`'s copy and a `UniquePtr`'s read.
The stalls with disks came this time only in the old code. Every answer and every key was right in all runs.

There were three comparisons with `a5dcad16`: of the [first set of fixes](#the-first-set-of-fixes), of the [second](#after-the-second-set-of-fixes), and of [the release](#the-release).

## The first set of fixes

Without disks the fixes cost little. Flat out, pipelines make 0.99 of their old rate, which is within the old runs' range. Tasks make 0.97, and the ranges overlap.
**With disks and a killed server, the tail was worse in every new run than in any old one:** the median p99 went from 170 µs to 29 ms, and the longest flush from 1.2 to 2.0 s. The cause is not known.
Every answer and every key was right in all runs.

### How it was measured

The old commit is `a5dcad16`. The new one is `2c849c8a`, 64 commits later. Later fixes are not measured, and no fix is measured by itself.

The machine was an idle 32-core virtual machine (AMD EPYC without AVX-512, 128 GiB), whose host has other tenants. Traffic went over loopback, and the cap was a v1 cgroup.
The commits ran in turn, the old one first, three times each. No run was discarded.

```sh
scripts/install-packages build run && make build
build/bin/farheap-bench main-job --seconds 15 --rate pipelines@max,max,pipelines@8e6,failure@2e6
build/bin/farheap-bench main-job --seconds 15 --disk --data 3200MiB --rate failure@2e6
```

The first job has the full 26.2 million keys, and one load serves its four rates. The job with disks has half as many, to save time, and its eight servers share one virtual disk with ext4.
Each rate lasts 15 s, where the [main job](../docs/internals/benchmarks.md#main-job) lasts 60, so one bad second fails the budget.

### Figures

Runs are listed in order. The ratio is the new median over the old. "Within" means that the new median lies within the old runs' range.
"Overlap" means that it does not, but the two ranges meet. "Apart" means that they do not meet.

| Case | Figure | `a5dcad16` | `2c849c8a` | Ratio | Ranges |
|---|---|---|---|---|---|
| Pipelines, flat out | M/s | 15.14; 15.77; 15.44 | 15.96; 14.16; 15.32 | 0.99 | Within |
|  | p50, µs | 202; 194; 198 | 193; 212; 199 | 1.01 | Within |
|  | p99, µs | 338; 329; 340 | 324; 377; 340 | 1.01 | Within |
|  | p99.9, µs | 428; 429; 440 | 417; 499; 432 | 1.01 | Within |
|  | Longest query, µs | 8,758; 8,286; 15,411 | 2,708; 2,766; 3,476 | 0.32 | **Apart** |
|  | Longest flush, ms | 770; 756; 768 | 752; 759; 747 | 0.98 | Overlap |
| Tasks, flat out | M/s | 13.74; 13.48; 13.72 | 13.28; 12.28; 13.64 | 0.97 | Overlap |
|  | p50, µs | 115; 117; 117 | 118; 122; 117 | 1.01 | Overlap |
|  | p99, µs | 208; 208; 207 | 215; 218; 214 | 1.03 | **Apart** |
|  | p99.9, µs | 447; 434; 395 | 444; 373; 449 | 1.02 | Within |
|  | Longest query, µs | 20,259; 13,121; 9,510 | 14,455; 14,923; 9,794 | 1.10 | Within |
|  | Longest flush, ms | 742; 779; 725 | 757; 768; 737 | 1.02 | Within |
| Pipelines at 8 M/s | p50, µs | 68; 73; 71 | 67; 81; 73 | 1.03 | Within |
|  | p99, µs | 191; 185; 183 | 177; 200; 182 | 0.98 | Overlap |
|  | p99.9, µs | 270; 260; 265 | 256; 307; 286 | 1.08 | Overlap |
|  | Longest query, µs | 3,935; 1,083; 974 | 1,542; 5,449; 2,609 | 2.41 | Within |
|  | Bad seconds | 1; 1; 2 | 0; 7; 2 | 2.00 | Within |
|  | Longest flush, ms | 715; 662; 646 | 602; 646; 689 | 0.98 | Within |
| A server killed at 2 M/s | p50, µs | 38; 42; 38 | 40; 43; 45 | 1.13 | Overlap |
|  | p99, µs | 117; 126; 125 | 126; 127; 129 | 1.02 | Overlap |
|  | p99.9, µs | 172; 185; 181 | 199; 192; 189 | 1.06 | **Apart** |
|  | Longest query, µs | 1,500; 2,204; 4,763 | 2,188; 2,176; 6,851 | 0.99 | Within |
|  | Bad seconds | 0; 0; 0 | 0; 0; 0 |  | Within |
|  | Longest flush, ms | 282; 282; 198 | 293; 247; 210 | 0.88 | Within |
| The same with disks | p50, µs | 39; 43; 38 | 41; 46; 55 | 1.18 | Overlap |
|  | p99, µs | 170; 5,248; 157 | 17,104; 28,925; 124,750 | 170 | **Apart** |
|  | p99.9, µs | 258; 50,681; 237 | 110,725; 76,936; 142,434 | 429 | **Apart** |
|  | Longest query, µs | 11,389; 69,244; 1,783 | 148,744; 108,057; 218,881 | 13 | **Apart** |
|  | Bad seconds | 0; 5; 0 | 2; 4; 14 |  | Within |
|  | Longest flush, ms | 1,171; 1,247; 1,322 | 1,339; 1,968; 2,030 | 1.58 | **Apart** |
| Load and last check | Load, s | 12.43; 5.54; 5.50 | 5.80; 5.76; 5.35 | 1.04 | Within |
|  | Reattach, ms | 15.8; 15.6; 15.0 | 15.5; 16.0; 16.5 | 1.03 | Overlap |
|  | Check of every key, s | 7.56; 7.92; 7.12 | 7.27; 8.18; 8.20 | 1.08 | Overlap |
|  | Peak memory, MiB | 485; 488; 485 | 486; 485; 486 | 1.00 | Within |
| The same with disks | Load, s | 4.91; 5.70; 5.42 | 5.86; 6.00; 6.06 | 1.11 | **Apart** |
|  | Reattach, ms | 682; 475; 592 | 46; 65; 416 | 0.11 | **Apart** |
|  | Check of every key, s | 3.62; 3.89; 3.97 | 3.99; 4.25; 4.27 | 1.09 | **Apart** |
|  | Peak memory, MiB | 465; 465; 464 | 465; 467; 464 | 1.00 | Within |

| Runs that held the budget | `a5dcad16` | `2c849c8a` |
|---|---|---|
| Pipelines at 8 M/s | 0 of 3 | 1 of 3 |
| A server killed at 2 M/s | 3 of 3 | 3 of 3 |
| The same with disks, where every run had a flush of over 1 s | 0 of 3 | 0 of 3 |

Each fixed rate was served to within 0.01 M/s. All twelve jobs ended with exit code 0 and `wrong` 0, after a new process had checked every key with one server dead.

### What the figures show

With three runs a side, two like programs have ranges apart for about one figure in ten, so small differences prove little.

- **Pipelines** show no clear cost. The flat-out rate and the bad seconds at 8 M/s are within the old range, and the p99 there is 2% lower. The second new run was the worst, with 14.16 M/s and 7 bad seconds.
- **Tasks** may have lost 3% flat out. Their p99 is 3% higher, with ranges apart.
- **A killed server without disks** still costs no bad second. The p99 is 2% higher and the p99.9 6%.
- **A killed server with disks** is the one large difference. The goal of at most 2 bad seconds was met in two old runs and one new one. Loading and the last check took about a tenth longer, and reattaching was quicker.
  The size of the loss is uncertain: one old run also had a p99 of 5 ms, and the disk's own speed was not recorded. No job ran with disks and without a kill, so these runs cannot say whether ordinary saving or recovery became slower.

## After the second set of fixes

**Pipelines have lost a third of their flat-out rate,** from 14.72 to 9.92 M/s. At 8 M/s their p99 went from 182 µs to 4.5 ms, and nearly every second was bad.
Tasks show no cost. With disks, two new runs of three had long stalls, and one old run did. Every answer and every key was right.

The old commit is again `a5dcad16`, run afresh. The new one is `c6699976`, 149 commits later. Later fixes are not measured.
The machine was of the same kind as above. The commits ran in turn, the old one first, three times each, with no warm-up run and none discarded. Each run was the two jobs above, and then one with disks and no kill:

```sh
build/bin/farheap-bench main-job --seconds 15 --disk --data 3200MiB --rate 2e6
```

| Case | Figure | `a5dcad16` | `c6699976` | Ratio | Ranges |
|---|---|---|---|---|---|
| Pipelines, flat out | M/s | 13.52; 15.76; 14.72 | 9.92; 9.40; 10.13 | 0.67 | **Apart** |
|  | p99, µs | 396; 343; 359 | 896; 970; 867 | 2.50 | **Apart** |
|  | Bad seconds | 15; 15; 15 | 15; 15; 15 | 1.00 | Within |
|  | Longest flush, ms | 809; 753; 759 | 676; 723; 719 | 0.95 | **Apart** |
| Tasks, flat out | M/s | 12.30; 13.81; 13.29 | 13.73; 13.23; 13.74 | 1.03 | Within |
|  | p99, µs | 217; 205; 210 | 212; 225; 199 | 1.01 | Within |
|  | Bad seconds | 15; 12; 15 | 15; 15; 6 | 1.00 | Within |
|  | Longest flush, ms | 736; 736; 737 | 756; 773; 759 | 1.03 | **Apart** |
| Pipelines at 8 M/s | M/s | 7.995; 7.997; 7.995 | 7.998; 7.995; 7.998 | 1.00 | Overlap |
|  | p99, µs | 186; 182; 179 | 7,383; 4,512; 4,356 | 25 | **Apart** |
|  | Bad seconds | 0; 1; 1 | 15; 15; 14 | 15 | **Apart** |
|  | Longest flush, ms | 713; 720; 712 | 727; 630; 726 | 1.02 | Overlap |
| A server killed at 2 M/s | M/s | 2.001; 2.001; 2.001 | 2.001; 2.001; 2.001 | 1.00 | Within |
|  | p99, µs | 127; 134; 125 | 139; 128; 124 | 1.01 | Within |
|  | Bad seconds | 0; 0; 0 | 0; 0; 0 |  | Within |
|  | Longest flush, ms | 197; 235; 196 | 287; 197; 290 | 1.46 | Overlap |
| The same with disks | M/s | 1.998; 1.998; 1.999 | 1.998; 1.998; 1.998 | 1.00 | Within |
|  | p99, µs | 166; 182; 165 | 123,330; 15,502; 182 | 93 | Overlap |
|  | Bad seconds | 0; 2; 0 | 8; 2; 0 |  | Within |
|  | Longest flush, ms | 515; 300; 264 | 2,048; 1,642; 288 | 5.47 | Overlap |
| Disks at 2 M/s, no kill | M/s | 1.999; 1.999; 1.997 | 1.998; 1.995; 1.999 | 1.00 | Within |
|  | p99, µs | 169; 164; 186,779 | 68,526; 231,861; 163 | 405 | Within |
|  | Bad seconds | 0; 0; 4 | 4; 8; 0 |  | Within |
|  | Longest flush, ms | 393; 276; 2,388 | 1,497; 2,386; 309 | 3.81 | Within |
| All three jobs | Wrong answers | 0; 0; 0 | 0; 0; 0 |  | Within |

All eighteen jobs ended with exit code 0, after a new process had checked every key with one server dead.

- **Pipelines** made 0.99 of the old rate at `2c849c8a`, so the loss came in the 85 commits since. The likeliest cause is `324318f8`, which [keeps a thread's visits of one key in order](bugs/pipeline-visits-of-one-key-change-places.md) and enters every visit in a line for its key. These runs measure no fix by itself.
  Flat out, pipelines are now slower than tasks. At 8 M/s they held the budget in one old run and no new one.
- **A killed server without disks** held the budget in all six runs.
- **With disks** a job either had a p99 under 200 µs, or one of 15 to 232 ms with a flush of 1.5 s or more. Four new jobs of six stalled so, and one old job of six.
  So a stall needs neither a kill nor the fixes. The fixes may make it more frequent, as the first comparison also suggests, but the runs are few and the shared disk's own speed was not recorded. The cause is still not known, and the ratios of these medians say little about the size of the cost.

## The release

The old commit is again `a5dcad16`, run afresh. The new one is `e0157b85`, 297 commits later. The release's last few fixes came after it and are not measured: they mostly concern
how the coordinator judges dead and forgotten servers, and when a slow read moves to a stream. No fix is measured by itself.

The machine was of the same kind as above. The commits ran in turn, the old one first, three times each, with no warm-up run and none discarded. Each run was these six jobs, and the one with disks now has the full size:

```sh
scripts/install-packages build run && make build
build/bin/farheap-bench main-job --seconds 15 --rate pipelines@max,max,pipelines@8e6,failure@2e6
build/bin/farheap-bench containers --elements 8388608 --threads 1
build/bin/farheap-bench features --groups pointers --sizes 256 --threads 1
build/bin/farheap-bench features --groups maps --sizes 256 --threads 1
build/bin/farheap-bench failover --held-gb 30
build/bin/farheap-bench main-job --seconds 15 --disk --rate failure@2e6
```

All 36 jobs ended with exit code 0 and `wrong` 0. The main jobs and `failover` end by checking every key.
The machine was slower than in the earlier comparisons: the old code's tasks made 10.9 M/s, against 13.3 and 13.7. So compare only within a table.

### The main job and failover

The last row is the time that all the virtual CPUs together waited for the host's, over a run's six jobs.

| Case | Figure | `a5dcad16` | `e0157b85` | Ratio | Ranges |
|---|---|---|---|---|---|
| Pipelines, flat out | M/s | 12.03; 15.34; 12.13 | 8.423; 9.801; 8.811 | 0.73 | **Apart** |
|  | p50, µs | 245; 199; 242 | 396; 349; 358 | 1.48 | **Apart** |
|  | p99, µs | 415; 344; 440 | 1,086; 880; 1,090 | 2.62 | **Apart** |
|  | p99.9, µs | 664; 443; 804 | 1,319; 1,085; 1,336 | 1.99 | **Apart** |
|  | Longest query, µs | 10,958; 7,290; 7,780 | 4,165; 2,489; 3,343 | 0.43 | **Apart** |
|  | Bad seconds | 15; 15; 15 | 15; 15; 15 | 1.00 | Within |
|  | Longest flush, ms | 846; 792; 923 | 727; 727; 722 | 0.86 | **Apart** |
| Tasks, flat out | M/s | 10.55; 11.69; 10.87 | 11.43; 12.26; 11.07 | 1.05 | Within |
|  | p50, µs | 126; 122; 127 | 122; 121; 127 | 0.97 | Within |
|  | p99, µs | 224; 227; 225 | 244; 229; 229 | 1.02 | **Apart** |
|  | p99.9, µs | 610; 688; 477 | 654; 740; 518 | 1.07 | Within |
|  | Longest query, µs | 17,788; 17,124; 20,275 | 20,253; 20,687; 15,752 | 1.14 | Within |
|  | Bad seconds | 15; 15; 15 | 15; 15; 15 | 1.00 | Within |
|  | Longest flush, ms | 773; 790; 745 | 798; 789; 792 | 1.02 | Overlap |
| Pipelines at 8 M/s | M/s | 7.997; 7.995; 7.996 | 7.997; 7.997; 7.422 | 1.00 | Within |
|  | p50, µs | 84; 83.6; 94.4 | 99.9; 94.4; 594,576 | 1.19 | Overlap |
|  | p99, µs | 206; 201; 240 | 8,839; 3,533; 1,174,444 | 43 | **Apart** |
|  | p99.9, µs | 297; 301; 397 | 13,272; 8,208; 1,203,722 | 44 | **Apart** |
|  | Longest query, µs | 1,330; 1,395; 3,996 | 14,414; 10,176; 1,206,868 | 10 | **Apart** |
|  | Bad seconds | 9; 7; 15 | 15; 15; 15 | 1.67 | Within |
|  | Longest flush, ms | 711; 726; 707 | 717; 723; 727 | 1.02 | Within |
| A server killed at 2 M/s | M/s | 2.001; 2.001; 2.001 | 2.001; 2.001; 2 | 1.00 | Within |
|  | p50, µs | 40.7; 42.9; 50.6 | 41.7; 41.8; 67.2 | 0.97 | Within |
|  | p99, µs | 124; 130; 146 | 129; 135; 174 | 1.04 | Within |
|  | p99.9, µs | 184; 185; 262 | 197; 208; 680 | 1.12 | Within |
|  | Longest query, µs | 1,814; 959; 4,500 | 1,475; 5,198; 12,801 | 2.87 | Overlap |
|  | Bad seconds | 0; 0; 0 | 0; 0; 2 |  | Within |
|  | Longest flush, ms | 196; 201; 227 | 227; 277; 259 | 1.29 | Overlap |
| The same with disks | M/s | 1.999; 1.998; 1.995 | 1.999; 1.996; 2.001 | 1.00 | Within |
|  | p50, µs | 56.8; 70.2; 62.7 | 54.7; 55.2; 57.1 | 0.88 | Overlap |
|  | p99, µs | 204; 89,795; 113,387 | 195; 190; 197 | 0.002 | **Apart** |
|  | p99.9, µs | 296; 150,992; 140,819 | 298; 281; 288 | 0.002 | Overlap |
|  | Longest query, µs | 2,613; 166,148; 197,224 | 2,422; 2,413; 923 | 0.01 | **Apart** |
|  | Bad seconds | 9; 11; 12 | 5; 3; 4 | 0.36 | **Apart** |
|  | Longest flush, ms | 250; 2,870; 3,751 | 468; 244; 258 | 0.09 | Within |
| Load and last check | Load, s | 14; 6.04; 6.54 | 6.21; 6.22; 6.55 | 0.95 | Within |
|  | Reattach, ms | 17.1; 15.8; 16.4 | 16.6; 16.4; 21.3 | 1.01 | Within |
|  | Check of every key, s | 7.62; 8.21; 7.48 | 7.35; 8.19; 9.01 | 1.07 | Within |
|  | Peak memory, MiB | 485; 487; 489 | 484; 489; 484 | 0.99 | Overlap |
| The same with disks | Load, s | 29.8; 32.1; 22.7 | 34.4; 35.3; 31 | 1.15 | Overlap |
|  | Reattach, ms | 31.1; 426; 105 | 422; 24.6; 32.6 | 0.31 | Within |
|  | Check of every key, s | 7.76; 7.87; 7.89 | 8.37; 8.38; 8.07 | 1.06 | **Apart** |
|  | Peak memory, MiB | 485; 487; 485 | 487; 484; 487 | 1.00 | Within |
| `failover`, 38 GB held | Repair, s | 18.5; 19.2; 21.3 | 41.2; 26.9; 19.5 | 1.40 | Overlap |
|  | Saves resumed, ms | 140; 169; 157 | 198; 166; 160 | 1.06 | Within |
|  | Longest query once started, ms | 5.5; 9.28; 2.62 | 47.6; 8.65; 5.25 | 1.57 | Within |
|  | Longest read, ms | 5.28; 1.97; 1.75 | 22.8; 8.48; 1.22 | 4.30 | Overlap |
|  | p99, µs | 169; 194; 181 | 2,193; 229; 170 | 1.27 | Overlap |
|  | Bad seconds | 1; 5; 1 | 44; 24; 0 | 24 | Overlap |
|  | Seconds in the run | 21; 22; 24 | 44; 29; 22 | 1.32 | Overlap |
|  | Longest flush, ms | 320; 351; 292 | 539; 378; 367 | 1.18 | **Apart** |
| The host | CPUs' wait for it, s | 6.1; 8.7; 12.9 | 107; 12.9; 4.1 | 1.48 | Within |

| Runs that held the budget | `a5dcad16` | `e0157b85` |
|---|---|---|
| Pipelines at 8 M/s | 0 of 3 | 0 of 3 |
| A server killed at 2 M/s | 3 of 3 | 2 of 3 |
| The same with disks | 0 of 3 | 0 of 3 |
| `failover` | 2 of 3 | 1 of 3 |

- **Pipelines** make 0.73 of the old rate, where the second comparison gave 0.67. 8 M/s is now close to their limit: the third new run served only 7.42, and its queries waited over a second.
- **Tasks** make 1.05 of the old rate, which is within its range. Their p99 is 2% higher. No fixed rate was run with tasks but 2 M/s, so the highest rate that they hold is not known.
- **A killed server without disks** cost 2 bad seconds in one new run, and none in the other five runs. The goal allows 2.
- **With disks** two old runs stalled, with flushes of 2.9 and 3.8 s, and no new run did. Over the three comparisons, 4 old jobs of 12 stalled and 7 new ones. So the earlier guess that the fixes bring on the stalls is weaker, and nothing shows that they are cured.
  Their cause is still not known. Without a stall the p99 is near 200 µs at this size, and every run had over 2 bad seconds.
- **Failover** was worse in two new runs of three. The first missed the goals of 30 s for the repair and 20 ms for a read, and all its seconds were bad. In that run the CPUs waited for the host eight times as long as in any other, though in which job was not recorded.
  The second had no such excuse, and took 26.9 s with 24 bad seconds of 29. The third was like the old runs. Three runs cannot tell a cost from noise here, and no cause was looked for.

### Single calls

Times are nanoseconds on one thread, and data is resident unless a row says "remote". A row is timed briefly, and often moves by half between runs of one program, as the standard containers' rows do.
Of these 118 rows, a dozen would have ranges apart by chance. The clearest changes are:

| Call | New time over old |
|---|---|
| Writing over the remote elements of a `Vector<string>`, in order | 4.1 |
| Copying a `SharedPtr` | 2.8 |
| `std::sort` of a `Vector<string>`, resident; remote. The new benchmark calls it inside `rearrange`. | 2.1; 1.8 |
| Iterating over a resident `Queue<uint64_t>`, which is under 2 ns more an element | 2.0 |
| A `UniquePtr`'s read; its reset | 1.9; 1.6 |
| A `Cache`'s put of a new key, remote | 1.7 |
| A `List`'s `push_back`, resident; remote | 1.5; 1.6 |
| Writing a `Vector<uint64_t>` in order | 0.65 |
| A `Queue<uint64_t>`'s `pop_front` | 0.51 |

`sort()`, and a map's resident `get`, `update` and loop, show no cost beyond the noise. Nor does a `Queue<string>`'s pop. A resident `List`'s takes a third longer.
Maps with string keys, calls on several threads and `Loop`s were not compared.

| Container | Operation, ns | `a5dcad16` | `e0157b85` | Ratio | Ranges |
|---|---|---|---|---|---|
| `Vector<uint64_t>` | push_back | 7.12; 6.88; 6.86 | 8.36; 7.26; 8.37 | 1.22 | **Apart** |
|  | push_back, remote | 6.77; 11.9; 7.41 | 7.51; 12; 6.83 | 1.01 | Within |
|  | write in order | 111; 111; 112 | 70.9; 71.7; 106 | 0.65 | **Apart** |
|  | write in order, remote | 154; 122; 120 | 75.2; 89.9; 89.1 | 0.73 | **Apart** |
|  | read in order | 2.42; 2.4; 2.36 | 2.43; 3.84; 2.87 | 1.20 | **Apart** |
|  | read in order, remote | 13.6; 11.8; 9.05 | 8.43; 9.07; 11.3 | 0.77 | Within |
|  | read at random | 205; 209; 227 | 233; 276; 255 | 1.22 | **Apart** |
|  | read at random, remote | 418; 363; 361 | 342; 358; 385 | 0.99 | Overlap |
|  | iterate | 1.83; 1.66; 1.63 | 1.9; 3.16; 2.3 | 1.39 | **Apart** |
|  | iterate, remote | 12.2; 9.63; 7.7 | 9.78; 7.84; 7.74 | 0.81 | Within |
|  | scan() | 1.08; 1.23; 1.12 | 0.969; 1.46; 0.965 | 0.87 | Overlap |
|  | scan(), remote | 5.39; 4.56; 4.23 | 3.93; 4.82; 4.25 | 0.93 | Within |
|  | sum spans | 0.705; 0.774; 0.764 | 0.766; 1.3; 0.785 | 1.03 | Overlap |
|  | sum spans, remote | 9.34; 8.97; 9.93 | 6.93; 6.7; 9.53 | 0.74 | Overlap |
|  | std::sort | 1,769; 1,726; 1,691 | 1,884; 2,811; 2,413 | 1.40 | **Apart** |
|  | std::sort, remote | 1,741; 1,800; 2,338 | 1,825; 1,861; 2,263 | 1.03 | Within |
|  | sort() | 123; 136; 128 | 110; 116; 114 | 0.89 | **Apart** |
|  | sort(), remote | 110; 124; 113 | 113; 117; 123 | 1.04 | Within |
| `Vector<string>` | push_back | 315; 425; 328 | 442; 453; 509 | 1.38 | **Apart** |
|  | push_back, remote | 266; 255; 297 | 340; 455; 305 | 1.28 | **Apart** |
|  | write in order | 231; 211; 185 | 254; 412; 266 | 1.26 | **Apart** |
|  | write in order, remote | 375; 464; 336 | 1,525; 1,693; 1,474 | 4.07 | **Apart** |
|  | read in order | 123; 124; 121 | 140; 130; 143 | 1.14 | **Apart** |
|  | read in order, remote | 1,262; 1,257; 1,177 | 1,325; 1,419; 1,566 | 1.13 | **Apart** |
|  | read at random | 379; 238; 363 | 346; 352; 291 | 0.95 | Within |
|  | read at random, remote | 24,794; 24,118; 23,158 | 23,837; 26,045; 25,825 | 1.07 | Overlap |
|  | iterate | 124; 125; 139 | 147; 127; 128 | 1.02 | Within |
|  | iterate, remote | 1,058; 1,259; 1,158 | 1,190; 1,394; 1,629 | 1.20 | Overlap |
|  | scan() | 122; 123; 126 | 127; 130; 126 | 1.03 | Overlap |
|  | scan(), remote | 1,276; 1,692; 1,138 | 1,179; 1,712; 1,616 | 1.27 | Within |
|  | std::sort | 6,630; 6,571; 6,967 | 12,518; 13,727; 17,130 | 2.07 | **Apart** |
|  | std::sort, remote | 12,604; 13,940; 9,114 | 20,290; 29,517; 22,455 | 1.78 | **Apart** |
|  | sort() | 1,855; 1,598; 1,410 | 1,453; 1,523; 1,529 | 0.95 | Within |
|  | sort(), remote | 2,463; 3,274; 2,068 | 2,385; 3,151; 2,583 | 1.05 | Within |
| `Queue<uint64_t>` | push_back | 7.57; 9.31; 6.35 | 10.2; 11.7; 7.57 | 1.35 | Overlap |
|  | push_back, remote | 9.16; 6.97; 10.5 | 7.25; 7.63; 8.45 | 0.83 | Within |
|  | iterate | 1.72; 1.69; 1.61 | 1.89; 3.43; 3.38 | 2.00 | **Apart** |
|  | iterate, remote | 7.78; 8.46; 8.22 | 8.75; 10.8; 9.14 | 1.11 | **Apart** |
|  | scan() | 1.89; 1.97; 1.1 | 0.92; 1.12; 1.19 | 0.59 | Within |
|  | scan(), remote | 4.88; 3.92; 3.73 | 4.47; 4.05; 4.6 | 1.14 | Within |
|  | pop_front | 25.3; 32.8; 24.2 | 9.48; 12.9; 16.8 | 0.51 | **Apart** |
|  | pop_front, remote | 37; 37.2; 32.1 | 15.8; 20.9; 18.6 | 0.50 | **Apart** |
|  | push_back and pop_front | 35.9; 34.2; 29.4 | 14.3; 25.2; 17 | 0.50 | **Apart** |
|  | push_back and pop_front, remote | 35.8; 36.2; 34.3 | 24.9; 21.5; 22.7 | 0.63 | **Apart** |
|  | push_front | 156; 138; 145 | 134; 189; 154 | 1.06 | Within |
|  | push_front, remote | 151; 139; 138 | 142; 197; 166 | 1.19 | Overlap |
| `Queue<string>` | push_back | 450; 255; 259 | 270; 547; 432 | 1.67 | Within |
|  | push_back, remote | 467; 481; 294 | 335; 347; 589 | 0.74 | Within |
|  | iterate | 160; 218; 124 | 125; 144; 234 | 0.90 | Within |
|  | iterate, remote | 1,307; 1,217; 1,083 | 1,204; 1,820; 1,368 | 1.12 | Overlap |
|  | scan() | 132; 123; 122 | 125; 144; 168 | 1.17 | Overlap |
|  | scan(), remote | 1,397; 1,155; 1,535 | 1,696; 1,340; 1,390 | 0.99 | Within |
|  | pop_front | 356; 454; 334 | 307; 431; 573 | 1.21 | Within |
|  | pop_front, remote | 1,708; 1,902; 1,526 | 1,677; 2,312; 2,133 | 1.25 | Overlap |
|  | push_back and pop_front | 910; 695; 716 | 829; 1,139; 895 | 1.25 | Within |
|  | push_back and pop_front, remote | 944; 776; 683 | 773; 1,185; 827 | 1.07 | Within |
|  | push_front | 408; 286; 349 | 373; 577; 613 | 1.65 | Overlap |
|  | push_front, remote | 479; 342; 376 | 352; 557; 565 | 1.48 | Overlap |
| `List<uint64_t>` | push_back | 1,105; 676; 920 | 1,343; 1,463; 1,298 | 1.46 | **Apart** |
|  | push_back, remote | 735; 785; 887 | 1,265; 1,494; 924 | 1.61 | **Apart** |
|  | iterate | 130; 162; 169 | 122; 126; 214 | 0.78 | Overlap |
|  | iterate, remote | 1,186; 1,575; 1,321 | 1,178; 1,630; 1,367 | 1.03 | Within |
|  | scan() | 119; 187; 139 | 126; 195; 136 | 0.98 | Within |
|  | scan(), remote | 1,278; 1,420; 1,322 | 1,380; 1,662; 1,427 | 1.08 | Overlap |
|  | pop_front | 950; 924; 1,272 | 1,274; 1,567; 1,275 | 1.34 | **Apart** |
|  | pop_front, remote | 2,004; 1,805; 2,209 | 2,075; 3,085; 2,435 | 1.22 | Overlap |
|  | push_back and pop_front | 1,862; 1,816; 2,367 | 1,902; 2,167; 2,432 | 1.16 | Within |
|  | push_back and pop_front, remote | 2,916; 3,747; 3,946 | 2,595; 4,245; 3,652 | 0.97 | Within |
|  | push_front | 881; 947; 1,013 | 933; 1,489; 1,420 | 1.50 | Overlap |
|  | push_front, remote | 858; 1,308; 1,063 | 885; 1,265; 1,608 | 1.19 | Within |
| `Cache<uint64_t,string>` | put new | 770; 1,142; 856 | 1,059; 1,341; 952 | 1.24 | Within |
|  | put new, remote | 660; 752; 799 | 1,299; 1,387; 890 | 1.73 | **Apart** |
|  | put again | 334; 309; 198 | 199; 400; 371 | 1.20 | Overlap |
|  | put again, remote | 1,283; 1,900; 2,037 | 1,461; 2,112; 1,648 | 0.87 | Within |
|  | get | 300; 323; 199 | 203; 392; 392 | 1.31 | Overlap |
|  | get, remote | 15,395; 17,931; 17,969 | 15,730; 17,882; 17,893 | 1.00 | Within |

The map has 64-bit keys. Its values, and the pointers' objects, have 256 B.

| Call, ns | `a5dcad16` | `e0157b85` | Ratio | Ranges |
|---|---|---|---|---|
| `HashMap` put new | 258; 235; 358 | 329; 306; 236 | 1.19 | Within |
| `HashMap` find, in the CPU's cache | 22.2; 22.8; 38 | 23.4; 37.3; 40 | 1.64 | Within |
| `HashMap` find | 315; 307; 349 | 241; 247; 267 | 0.78 | **Apart** |
| `HashMap` get | 252; 273; 365 | 296; 328; 319 | 1.17 | Within |
| `HashMap` contains | 157; 238; 285 | 217; 238; 281 | 1.00 | Within |
| `HashMap` iterate | 244; 274; 241 | 215; 233; 217 | 0.89 | **Apart** |
| `HashMap` find_for_write | 251; 311; 355 | 288; 349; 386 | 1.12 | Within |
| `HashMap` update | 608; 313; 362 | 333; 374; 338 | 0.93 | Within |
| `HashMap` put again | 449; 314; 302 | 341; 318; 367 | 1.09 | Within |
| `HashMap` find, remote | 14,762; 16,483; 16,400 | 13,791; 17,125; 20,144 | 1.04 | Overlap |
| `HashMap` find absent, remote | 12,600; 15,395; 15,378 | 12,402; 14,977; 13,592 | 0.88 | Within |
| `HashMap` size, remote | 116,445; 209,288; 180,083 | 151,391; 167,006; 217,011 | 0.93 | Within |
| `HashMap` find_many, remote | 604; 834; 809 | 708; 896; 1,017 | 1.11 | Overlap |
| `HashMap` iterate, remote | 293; 289; 443 | 318; 495; 671 | 1.69 | Overlap |
| `HashMap` put and flush, remote | 709; 732; 1,040 | 744; 1,021; 1,301 | 1.39 | Within |
| `HashMap` update_many and flush, remote | 1,262; 1,648; 1,941 | 1,519; 1,845; 1,704 | 1.03 | Within |
| `HashMap` erase | 159; 138; 239 | 158; 135; 152 | 0.96 | Within |
| `HashMap` insert | 265; 237; 397 | 330; 317; 424 | 1.25 | Within |
| `HashMap` clear | 0.0778; 0.07; 0.286 | 0.0905; 0.0856; 0.351 | 1.16 | Within |
| `HashMap` insert new | 550; 516; 809 | 580; 595; 584 | 1.06 | Within |
| `HashMap` append | 317; 319; 545 | 368; 485; 492 | 1.52 | Within |
| `Ptr` make | 427; 608; 571 | 603; 716; 659 | 1.15 | Overlap |
| `Ptr` read, in the CPU's cache | 24.9; 37.7; 25.1 | 40.7; 36.3; 24.4 | 1.45 | Within |
| `Ptr` read | 364; 461; 505 | 305; 337; 353 | 0.73 | **Apart** |
| `Ptr` load | 290; 328; 416 | 353; 449; 454 | 1.37 | Overlap |
| `Ptr` is_local | 165; 181; 262 | 173; 216; 207 | 1.14 | Within |
| `Ptr` write | 328; 378; 460 | 377; 493; 474 | 1.25 | Overlap |
| `Ptr` store | 288; 306; 396 | 334; 389; 454 | 1.27 | Within |
| `Ptr` update | 318; 335; 474 | 380; 464; 508 | 1.39 | Within |
| `Ptr` read, remote | 12,923; 17,065; 16,414 | 15,753; 17,209; 16,712 | 1.02 | Within |
| `Ptr` write and evict, remote | 36,558; 56,125; 58,931 | 50,230; 48,289; 60,951 | 0.89 | Within |
| `Ptr` read in order, remote | 867; 958; 1,059 | 879; 848; 890 | 0.92 | Within |
| `Ptr` prefetch and read, remote | 704; 844; 711 | 759; 727; 699 | 1.02 | Within |
| `Ptr` free | 306; 347; 505 | 441; 381; 348 | 1.10 | Within |
| `UniquePtr` make | 447; 612; 571 | 604; 601; 987 | 1.06 | Within |
| `UniquePtr` read | 218; 221; 316 | 426; 356; 430 | 1.93 | **Apart** |
| `UniquePtr` reset | 374; 423; 433 | 455; 682; 836 | 1.61 | **Apart** |
| `SharedPtr` make | 657; 1,098; 961 | 993; 1,081; 1,027 | 1.07 | Within |
| `SharedPtr` copy | 26.6; 34.8; 28.8 | 94.7; 74.7; 80.7 | 2.80 | **Apart** |
| `SharedPtr` set and reset a field | 2,096; 2,186; 2,772 | 2,263; 2,071; 2,510 | 1.04 | Within |
| `SharedPtr` share a field | 268; 247; 391 | 317; 320; 319 | 1.19 | Within |
| `SharedPtr` read | 592; 594; 896 | 472; 403; 379 | 0.68 | **Apart** |
