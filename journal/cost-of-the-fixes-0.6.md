# What the correctness fixes cost the main job

**The [second set of fixes](#after-the-second-set-of-fixes) cost pipelines a third of their rate.** The rest of this opening concerns the first set.

Without disks the fixes cost little. Flat out, pipelines make 0.99 of their old rate, which is within the old runs' range. Tasks make 0.97, and the ranges overlap.
**With disks and a killed server, the tail was worse in every new run than in any old one:** the median p99 went from 170 µs to 29 ms, and the longest flush from 1.2 to 2.0 s. The cause is not known.
Every answer and every key was right in all runs.

## How it was measured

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

## Figures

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

## What the figures show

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
