# What would another budget do?

**This is not in the product.** f8d285ab has it, as `Heap::insight()`, and the next commit takes it out. Its tests had passed once, without the sanitizers, and every hit gained a load and a branch.
A reader also doubted two things: accesses are dropped while the lock is busy, which may bias the curve with many threads, and a sampled key that is read only with `Access::kOnce` tries that lock every time.

A service's owner could learn how much RAM it needs only by running it again. The target was a curve within two points of a real run at half and twice the budget, for under 1% of the main job.

| Option | Outcome |
|---|---|
| Reuse distances of sampled keys | Not built: they give LRU's curve, and eviction is not LRU. |
| The real admission rules in each model | Not built: each would need a gauge of 32 KiB. |
| Sampled misses over sampled accesses | Not built: under Zipf, one popular key in the sample swamps the divisor. |
| Five small S3-FIFOs on sampled keys, with the level set by the real misses | Chosen |

A key that is popular in every model changes none, so it takes no lock. Other accesses only try the lock. The sample uses the bits of the hash that an index slot keeps, so a batch need not hash again.
Resident bytes come from a walk of the index under a hazard pointer, since `residency()` freezes partitions, and a counter would cost every arrival.

`farheap-bench miss-ratio --budget 32MiB`, 64 and 128, one run of each. Estimates are from the run with 64 MiB, in percent.

| Workload | Estimate at half | Real | Estimate at twice | Real |
|---|---|---|---|---|
| main | 25.1 | 24.6 | 16.4 | 16.6 |
| flat | 53.9 | 53.7 | 38.5 | 38.5 |
| shifting | 34.9 | 35.3 | 30.2 | 29.9 |
| recent | 28.9 | 29.2 | 19.8 | 19.6 |
| scans | 43.1 | 42.6 | 34.6 | 34.2 |
| drifting | 29.7 | 30.7 | 19.8 | 19.5 |

The other two runs' estimates for 64 MiB were within 0.7 points. No constant was tuned on these workloads. The cost to the main job has not been measured to within 1%.
