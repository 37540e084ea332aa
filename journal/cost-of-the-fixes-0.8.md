# What the first fixes after 0.7 cost

This compares `51f4a547` (0.7.0) with `84c7ec9a` on the main job. Later fixes are not measured, and some of them change a pipeline's visits.

**At 12 M/s no cost shows. Flat out, a cost of about 5% is not ruled out.** Each version kept the budget in only one run of three. Every answer was right.

## Method

They ran in turn, 0.7.0 first, three times each, on an idle 32-core virtual machine (AMD EPYC, family 25), with no profiler. No run was discarded, and no change is measured by itself.

```sh
taskset -c 8-31 build/bin/farheap-bench main-job --rate 12e6 --each-second
taskset -c 8-31 build/bin/farheap-bench main-job --rate max --seconds 6 --skip-check
```

The first is the whole job at full size, with its check of every key.

## Figures

| Case | Figure | 0.7.0 | With the fixes |
|---|---|---|---|
| 12 M/s, 60 s | Median, µs | 78; 71; 67 | 78; 69; 59 |
| | p99, µs | 200.3; 200.3; 174 | 230; 189; 160 |
| | p99.9, µs | 344; 354; 263 | 477; 368; 257 |
| | Longest query, ms | 4.2; 7.0; 6.2 | 6.4; 5.9; 1.8 |
| | Bad seconds, of 3 allowed | 17; 21; 2 | 28; 10; 2 |
| | Those among the first three | 0; 2; 0 | 2; 0; 0 |
| | Held | No; no; yes | No; no; yes |
| | Longest flush, ms | 755; 718; 753 | 762; 754; 748 |
| | Misses, % | 18.7; 18.6; 18.7 | 18.7; 18.7; 18.6 |
| | Packets an access | 0.118; 0.121; 0.123 | 0.118; 0.122; 0.127 |
| | Peak memory, MiB | 485; 486; 486 | 486; 487; 487 |
| | Pool bytes for a byte of value | 2.48 in each | 2.48 in each |
| | Load, s | 12.0; 5.6; 5.6 | 5.7; 5.5; 5.1 |
| | Reattaching, ms | 127; 141; 155 | 151; 143; 136 |
| | Final check, s | 7.7; 7.7; 7.9 | 8.6; 9.0; 7.7 |
| Flat out, 6 s | M/s | 17.09; 17.47; 20.00 | 15.94; 16.52; 19.90 |
| | Median, µs | 153; 151; 132 | 166; 162; 131 |
| | p99, µs | 304; 281; 241 | 309; 302; 242 |
| | Load, s | 5.6; 5.5; 5.2 | 5.9; 5.7; 5.3 |

## What they show

- Both versions got faster from run to run, by more than they differ. That is presumably the host.
- Flat out, the new code was slower in all three pairs, by 6.7, 5.4 and 0.5%. Its median is below 0.7.0's range, and it ran second, so the drift should have favoured it. But the fastest pair is level, and the ranges overlap. More pairs of short runs would settle it.
- The final check was 11 and 17% slower in the same two pairs, and 3% faster in the third. It was not traced.
- The first load of 12 s was the machine's first use of that memory, which is the likely cause.
- 0.7.0 itself does not hold 12 M/s in three runs of three on this host. [Where the time goes](where-the-time-goes.md) says what makes queries late.
