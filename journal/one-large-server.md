# Repairing, draining and restarting one large server

## The question

The sizing page assumed that all three speed up with a server's workers. Repair had been measured at 0.77 GB/s into a server, and a drain at 0.44 GB/s for each core of the leaver. The aim was to double both.

`farheap-bench big-server` puts one copy of a heap on the server under test, and the other on a peer of 12 workers. Two copies of 100 GB do not fit in 128 GiB,
and a drain needs a third, so the sizes are smaller. Bytes are footprints. Unless said otherwise, figures are from an idle virtual machine of 32 vCPUs, over loopback.

## Repair

These are single runs with no clients at work. **Both reached their time limit before their restarts, their drain and their check of every key,** because loading took 78 and 119 s. Smaller runs did end with every key right.

| Heap | Workers | Seconds | GB/s | Million objects a second | CPU seconds of target; source |
|---|---|---|---|---|---|
| 110 million values of 256 B, 36 GB | 1 | 74.1 | 0.48 | 1.5 | 64; 79 |
| | 4 | 22.3 | 1.60 | 4.9 | 76; 73 |
| | 8 | 13.2 | 2.70 | 8.3 | 84; 71 |
| 250 million values of 8 B, 18 GB | 4 | 34.7 | 0.52 | 7.2 | 110; 98 |

So a repair does speed up with workers: 5.6 times with eight, which would fill a link of 25 Gbit/s. It costs about 0.7 µs an object at each end, and 0.4 for the smallest.
At those rates 100 GB take 37 s with eight workers, and a billion small objects 139 s with four.

The 0.77 GB/s was of servers with four workers that were sources and targets at once, and served the main job too. It is no limit of the design.

**The copying was not made cheaper.** A profile on a busy machine shows why no small change would double it:

| End | Share of its CPU |
|---|---|
| Target | The kernel's first touch of fresh memory takes 2% where the host has backed it, and 28 to 60% where it has not. `--preallocate` moves that to the start. No other function has over 5%. |
| Source | Copying bytes 12%, listing objects 11%, sealing 5%, and nothing else over 5% |

To double it, a page would have to carry whole leaves and slots that the target adopts, in place of objects that it merges one at a time. That is a new format in the code where a mistake loses data, and was not built.

## Drain

A move pulled from the shard's second member, to spare the one that answers reads. So the leaver was the source of all its second copies, and its one worker was full while its targets had time to spare.
A draining server is now the source of one move at a time. The others pull from the member that stays, as a repair does, and those are all over the pool.

`fleet --clients 10 --heaps 30 --spread 4 --servers 16 --capacity 2GiB --heap-data 250MiB --phases drain` has one worker in each server. The commits ran in turn, and no answer was wrong.

| | Before | After |
|---|---|---|
| Drained, MB/s | 454, 522, 480 | 1,549, 1,619, 1,258 |
| The leaver's worker is busy | 100%, 95%, 100% | 75%, 80%, 84% |
| `main-job --cap 256MiB --data 3200MiB --rate rolling-restart@5e6`, once: p99 | 170 µs | 169 µs |
| Its bad seconds | 1 of 40 | 1 of 34 |
| Its eight restarts | 38.3 s | 31.6 s |

[Width](width.md#a-drain-to-many-targets) had left this unbuilt, for fear of pulls on servers that answer reads. At that rate they did not show. Higher rates were not tried.
Among the [model servers](figures/sizing.md#a-rolling-upgrade) of a whole upgrade, the busiest sources send 22 TB in place of 206, and the busiest targets take 43 TB either way.

Those runs were of a first form, "Pull a drained shard from the member that stays", in which the leaver was never a source. It failed the set-up of `Hazard.ACopyThatWasFilledWithUnsavedWritesCanTakeThemBack`,
which drains a second copy so that the newcomer gets its unsaved writes. Nothing was lost there. "Let a draining server be the source of one move at a time" keeps a lone move away from the readers, as all other moves are, and that test is unchanged.

**Left:** the leaver compacts the holes that each dropped shard leaves, and so moves objects that are about to go. That took a quarter or more of its CPU in a profile. It no longer slows the drain, but a draining server could skip it while it has memory to spare.

## Restart

This is one run of `big-server --objects 15000000 --disk`, which holds **only 4.9 GB, on a machine with a load average of 110**. Every key was right.

| Workers | Seconds until the pool is healthy | CPU seconds |
|---|---|---|
| 1 | 11.3 | 9.6 |
| 4 | 4.3 | 7.5 |
| 8 | 4.6 | 8.9 |

One worker loads 1.3 million objects a second, as the sizing page assumed. **Eight were no faster than four.** That disk reads 1.4 GB/s with one request at a time, which accounts for about 3 s, and the busy cores may explain the rest.
At the best of these rates 100 GB take 90 s. Whether 16 workers load 16 times as fast is still not shown.

By reading, they will not while the log is replayed. Checkpoints load side by side, but one thread reads the log and verifies its checksums, 16 MiB at a time, and all workers wait for the slowest after each such window.
Several windows in flight, and a queue for each copy in place of that wait, would lift both limits. That needs faster drives to measure, and was not built.
