# What the rules of 0.7 cost

The rules that end the known losses add work to heartbeats, openings and idle servers, and none to a hit, a miss or a save. This checks that on the main job.

**Without disks they cost nothing that can be measured. With disks the runs do not settle it:** two of three stalled, against one of three before.
Every answer and every key was right in all twelve jobs, each with a server killed at 2 M accesses a second.

## Method

`7849772b` (0.6.0) and `7daf28a4` ran in turn, three times each, on an idle 32-core virtual machine (AMD EPYC). No run was discarded.
The new commit has all eight rules, scrubbing and numbered control messages, but not the fixes that their testers made. It is also a unity build, and no change is measured by itself.

```sh
make build
build/bin/farheap-bench main-job --seconds 15 --rate pipelines@max,max,failure@2e6
build/bin/farheap-bench main-job --seconds 15 --disk --rate failure@2e6
```

Both have the full 26.2 million keys. Each rate lasts 15 s, where the main job lasts 60. The eight servers share one virtual disk.

## Figures

| Case | Figure | 0.6.0 | With the rules |
|---|---|---|---|
| Tasks, flat out | M/s | 9.95; 11.66; 13.09 | 13.16; 13.35; 13.25 |
| Pipelines, flat out | M/s | 7.44; 8.34; 9.64 | 9.35; 9.37; 9.64 |
| A server killed | p99, µs | 129; 152; 131 | 125; 133; 122 |
| | Longest query, ms | 2.3; 1.2; 0.9 | 0.7; 1.7; 1.4 |
| | Bad seconds | 0; 0; 0 | 0; 0; 0 |
| The same with disks | p99, µs | 197; 199,121; 169 | 269,217; 197; 100,534 |
| | Bad seconds | 5; 9; 0 | 11; 6; 15 |
| | Longest flush, s | 0.25; 2.38; 0.22 | 3.16; 0.45; 2.35 |

The higher rates are no gain: the old code rose from run to run, and its last run equals the new ones.
The stalls with disks have come and gone [in both versions before](cost-of-the-fixes-0.6.md). They were not traced here, so a cost of the rules is not ruled out.

Single calls that cost more are in their own entries: [a copied owning field](fields-keep-their-objects.md), [an opening](silent-owners.md), [scrubbing](scrubbing.md) and [a heartbeat](control-messages.md).
