# What the fixes of 0.4 cost

Each file in [bugs](bugs/) has the cost of its own fix. This compares 0.3.0 (dac6103) with the fixes up to 512eadc, on an idle
machine with 32 vCPUs of AMD EPYC. The two ran in turn, three times each, as `farheap-bench main-job --skip-check`. Every answer
was checked, but not every key at the end.

| Job | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| `--rate 7e6`, 60 s | Held | 3 of 3 | 3 of 3 |
| | p99, µs | 150, 152, 149 | 153, 138, 147 |
| | Bad seconds | 2, 1, 1 | 1, 0, 1 |
| | Longest flush, ms | 744, 725, 726 | 707, 724, 707 |
| `--rate max --seconds 10` | M accesses a second | 10.7, 11.5, 12.9 | 13.1, 13.6, 13.9 |

So the main job shows no cost. The flat-out rate rose through the runs for both, so that row is no evidence of a gain.

Not measured: `failover --held-gb 30`, where repairs now check every value; groups, sequences and owning fields, which each take
another lock or atomic step; and large values, whose copies are now mapped.
