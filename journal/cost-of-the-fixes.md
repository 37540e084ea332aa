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

## With the later fixes

The same comparison at 0f98121, with the flat-out and overloaded runs 12 s long.

| Job | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| `--rate 7e6`, 60 s | Held | 3 of 3 | 3 of 3 |
| | p99, µs | 155, 137, 147 | 150, 146, 139 |
| `--rate max` | M accesses a second | 13.9, 13.3, 13.0 | 12.1, 13.2, 12.7 |
| | Longest flush, ms | 751, 796, 1074 | 1623, 848, 849 |
| `--rate 18e6` | M accesses a second | 13.6, 12.4, 13.0 | 12.3, 13.1, 12.2 |
| | Servers taken for slow | 0, 0, 0 | 0, 0, 0 |

Flat out, the median is 5% lower, and the ranges overlap. The last rows retest [an overload](slow-and-hot-servers.md) that once got a
healthy server replaced, in five runs of six at 11 M/s offered. It did not recur.

## A server's death

`failover --held-gb 30`, in the same way, with the fixes up to b879cab. The server held 38 GB, and no answer was wrong.

| Figure | 0.3.0 | With the fixes |
|---|---|---|
| Repair, s | 29.8, 23.6, 26.6 | 27.5, 32.3, 28.7 |
| Saves resumed, ms | 168, 143, 150 | 153, 168, 192 |
| Longest query, ms | 2.4, 3.0, 6.9 | 2.4, 4.1, 2.4 |
| Seconds over the query budget | 4, 0, 1 | 4, 4, 0 |
| Load and warm-up, s | 105, 89, 94 | 107, 110, 116 |

The median repair is 8% longer, within the spread of either; a repair now checks every value. The load is 16% longer, and
every run of it was slower than every run of 0.3.0. Which fix costs that was not looked for.

Not measured: groups, sequences and owning fields, which each take another lock or atomic step; large values, whose copies are
now mapped; opens, which read the mirrors; and plug-ins, which run in a process of their own.

## With the last fixes

The same comparison at 102512d, with `main-job --skip-check --rate max --seconds 10` and `transfers`. No answer was wrong.

| Millions a second | 0.3.0 | With the fixes | Median |
|---|---|---|---|
| Accesses, flat out | 12.0, 12.6, 11.0 | 11.5, 9.2, 9.3 | 23% lower |
| Plain transfers | 2.09, 2.16, 1.88 | 1.85, 1.69, 1.47 | 19% lower |
| Grouped transfers | 1.17, 1.19, 1.13 | 1.20, 1.00, 1.00 | 14% lower |

The ranges overlap, except for plain transfers. Which fixes cost this was not looked for, and `--rate 7e6` was not run again.

## The published figures

The same comparison at 8a0e721. No answer was wrong.

| Job | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| `--rate 7e6`, 60 s | Held | 3 of 3 | 3 of 3 |
| | p99, µs | 153, 147, 151 | 154, 157, 156 |
| | Bad seconds | 1, 1, 3 | 0, 1, 1 |
| `--rate max --seconds 10` | M accesses a second | 13.8, 12.6, 13.5 | 13.3, 11.6, 11.8 |
| | Longest flush, ms | 802, 889, 784 | 764, 1,259, 1,040 |
| `failover --held-gb 30` | Repair, s | 23.9, 25.1, 25.6 | 28.5, 27.8, 29.1 |
| | Saves resumed, ms | 136, 157, 164 | 156, 168, 162 |
| | Longest query, ms | 4.1, 2.8, 2.5 | 7.1, 5.9, 2.3 |
| | Seconds over the query budget | 2, 1, 1 | 2, 4, 2 |

Flat out, the median is 13% lower, and each run was slower than the run of 0.3.0 before it. The two slow runs spent far longer
pacing writes (117 and 121 s over all tasks, against 2 to 50 s), so saving is their limit. A repair takes 13% longer, and the ranges do not overlap.

## The final code

The same comparison at 4710a67, on another machine, which was slow for the first run of each. No answer was wrong.

| Job | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| `--rate 7e6`, 60 s | Held | 2 of 3 | 1 of 3 |
| | p99, µs | 669, 162, 150 | 165,328, 168, 154 |
| | Bad seconds | 55, 2, 0 | 59, 2, 4 |
| `--rate max --seconds 10` | M accesses a second | 10.1, 11.8, 12.4 | 10.4, 12.0, 12.0 |
| | Longest flush, ms | 756, 770, 763 | 978, 907, 1,094 |

Here the flat-out rates are alike, so the 13% and 23% above are in part the machines' noise. But the flat-out flushes are longer in every run, and
the slow minute overloaded only the newer code, which suggests that saving has less to spare. `failover` was not run again, and a fill now takes one more round trip.

## The fixes of 0.5

`farheap-bench main-job` under `taskset -c 8-31`, on idle 32-vCPU machines, in turn with 3dd9ab7e, three runs each. No answer was wrong.

| Job | Figure | 3dd9ab7e | With the fixes |
|---|---|---|---|
| `--rate max --seconds 10`, at 2cd1960f | M accesses a second | 12.6, 12.5, 13.2 | 12.3, 12.3, 11.4 |
| | Longest flush, ms | 814, 784, 750 | 913, 752, 1,069 |
| `--rate 7e6`, 60 s, at 245ff555 | Held | 1 of 3 | 2 of 3 |
| | p99, µs | 169, 166, 158 | 148, 150, 156 |
| | Bad seconds | 9, 4, 1 | 1, 5, 0 |

Flat out, the median is 2% lower and the worst run 14% lower, and each run was slower than the one before it. Which fix costs that is not known:
guards that travel, the servers' checks for flipped bits and the core's interface are all on that path, and none was timed alone. At 7 M/s the host
took more time from the runs of 3dd9ab7e, so the better tail there is no gain.
