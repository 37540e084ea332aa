# What the correctness fixes cost the main job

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
