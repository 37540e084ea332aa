# Clones: a snapshot on the servers, and an ordinary heap from it

**The problem.** The only backup owned the heap, so its program had to stop: an estimated 17 to 52 minutes for 600 GB. Nobody else could read a heap in use.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Fill a third member of every shard, and cut them all loose as the new heap | The plan at first. Hashes are seeded with the heap's ID, so the record would need a seed that nodes of 0.4 cannot decode. Copies would change heaps in memory and in the disk's log. Three members already mean a move to every rule of repair. The owner would have to help with the instant, and an export would need the heap's room again. It would be the faster, since servers copy in parallel. |
| The owner scans, and sends its writes to both heaps | It spends the owner's cores, and dies with it. |
| Copy again what changed, and stall for the last pass | Servers have no index by version, so each pass reads everything. |
| The owner puts a marker in each stream, and servers keep old values | It needs a live owner of this release. |
| The reader freezes one member of each shard, and servers keep old values | Chosen. The owner sees only a refusal that it already retries. Repair, records and disks are unchanged. |

The price is that every byte passes through one process, and that a snapshot does not follow a shard that moves. A copy whose two servers both go starts again.

Old values could have counted as used. A backup would then give the program `PoolFull`, and a full pool could not be backed up. So they borrow the repair headroom, and give way.
The journal of a group is applied by the reader, since its keys depend on the heap's ID. An export file is therefore still version 1, and 0.4 imports it.

## What the simulator found

Each of these was taken out in turn, and 125 seeds of `--clones` run.

| Without | Seeds that fail |
|---|---|
| Old values | 110 |
| Dropped tables | 26 |
| The freeze | 3 |
| The second look at the record | 1 |
| Old values for a write that arrives after its container's drop | 0, so `SnapshotTest` forces it |

- One seed in 6,000 showed a table whose drop was before the cut, but under no watermark yet. The wrong guess was that a move had lost a sound copy. Sixteen forced orders of drops and drains showed that it had not.
- Another gave an owner `DataLost`: a crashed owner's unsaved overwrite was corrupt on a repair's source, and the repair's target was replaced. That resembles the loss that the promises allow when the target dies. It was not traced further, and later commits change that seed's history.
- After the fix, 8,000 seeds passed, 5,000 with disks, and 200 with a full pool too. They checked 116,000 snapshots. Under about 30 faults in 12 s, 5% of snapshots were given up, and 11% with disks.

## Speed

`farheap-bench clone --cores 6` at 3.5 M/s, once each, on 16 vCPUs while the other 16 were overloaded. No answer was wrong. The goal is at most 2 bad seconds.

| Data | Options | The clone took | p99 before; during | Bad seconds |
|---|---|---|---|---|
| 6,400 MiB | 7 servers | 24 s | 175; 276 µs | 18 of 26 |
| 1,600 MiB | | 3.8 s | 198; 1,243 | 4 of 6 |
| 1,600 MiB | 150 MB/s | 12 s | 190; 2,609 | 12 of 14 |
| 1,600 MiB | `--preallocate` | 2.8 s | 124; 178 | 2 of 5 |
| 3,200 MiB | 300 MB/s | 12 s | 146; 222 | 8 of 14 |
| 3,200 MiB | 300 MB/s, `--preallocate` | 12 s | 123; 181 | 3 of 14 |
| 6,400 MiB, a later commit | | 17 s | 106; 201 | 7 of 19 |
| 3,200 MiB, that commit | 150 MB/s, `--preallocate` | 23 s | 149; 156 | 2 of 25 |

The wrong guess was that pacing alone would do. Stalls of milliseconds went away only with `--preallocate`, so they are most likely the servers' first touches of fresh memory. A slower clone just spreads those over more seconds,
which is why `--rate` is off by default. The later commit prefetches for the old values, but it also has a faster runtime, so that gain was not measured alone.
