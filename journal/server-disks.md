# A server's log and checkpoints

## The problem

A power cut lost every heap. The aim was that a server which restarts from its disk is one that was paused, so that the protocol needs no new cases. A pause keeps more than
objects: tails, what unsaved writes replaced, dropped tables, held keys, rollbacks, records and rolls. The targets were files of at most 3 times the stored bytes, at most 2.5 bytes
written for each one saved, loading at half of the disk's read rate, and the main job at 7 M/s.

## What is logged

| Option | Verdict |
|---|---|
| The frames as they arrive | Not built. What a run does depends on the memory left and on the other workers, so a replay would differ. |
| Each change to a table or a tail | Not built. It ties the format to the store, which was being rewritten at the same time. |
| **What each call of `ShardCopy` decided**, under its lock | Chosen. A replay runs the same merge, with the room that there was. The store's rewrite later needed ten lines of it changed. |

One log serves all workers, so they share a sync. One batch is unsynced at a time. That makes "torn or damaged?" a local question: a flawed batch is torn only if nothing follows it.
A record and its shards' entries share a batch, so no restart sees half of an adoption. Credit is not logged, since the owner claims it again on a new connection.

With one log, damage might cost every shard. Each entry therefore names its copy's previous one, and a census names every copy's last. A copy is kept only if that chain proves it whole.

## Checkpoints while serving

An exact snapshot would have to keep every value that is overwritten during the walk. Instead a checkpoint is fuzzy, as a fill is, and the log is merged in again from its start. That is sound only with four rules:

| Rule | Without it |
|---|---|
| No tombstone is forgotten during the walk, or during that part of the replay | An owner's repeat of an old put is logged, its tombstone goes before the walk gets there, and the replay brings the object back. |
| Drops that came after the start are left to the log | Two drops of one container load in hash order, and a rollback to between them restores the table. |
| A rollback, a mend or a removal starts the checkpoint again | Those do not commute with merges. |
| It is renamed only once the log is synced as far as it may show | The checkpoint is ahead of the log, and the copy is lost. |

Ten faults were planted, one at a time: those four, an open gate, a believed failed sync, no tail in the checkpoint, no census, no doubt after a gap, and a torn batch taken in part. The random comparison
with a twin missed the first two, which now have forced tests. The tests catch all ten.

## Space and loading

`farheap-bench server-disk --passes 2`, with 1.73 GB of keys and values, and one run each on a busy 32-vCPU EPYC virtual machine. It restarts when the files are near their largest.

| Commit | Change | Most files ÷ stored | Written ÷ saved | Loaded, stored MB/s | The disk's MB/s |
|---|---|---|---|---|---|
| 871a2377 | Checkpoints start when the files pass twice the footprint | 3.89 | 1.72 | 526 | 1,648 |
| 15c0e63c | They start when the log passes three quarters of it, and an object's head shrinks from 30 B to 8 | 2.17 | 2.17 | 490 | 1,747 |
| 9b18e149 | One reader for all segments, with 16 MiB windows in huge pages | 2.17 | 2.19 | 800 | 1,711 |
| 3e008d93 | Checkpoints are paced. The store had also become faster. | 2.34 | 2.12 | 941 | 1,677 |

The wrong guess in the first row was that checkpoints replace older ones. In the first round there are none, and no segment can go until every copy has one.

## The main job: missed

Eight servers share one virtual disk, on which eight `dd` streams of synced 1 MiB writes get 1.6 GB/s. Each server has one core, for its worker and its disk's threads. The table was cut to fit the disk, and other
work kept the machine busy.

| Version | Table, cap | Offered | Done | A second's p99 |
|---|---|---|---|---|
| Checkpoints at full speed, through a bounce buffer | 3,200 MiB, 256 MiB | 5 M/s | 4.96 M/s | 153 to 238 µs, and then 112 ms. In RAM, about 120 µs. |
| The same | | 7 M/s | 5.18 M/s | Up to 5 s |
| Paced at 1.5 times the log, and written from where batches lie | | 7 M/s | 5.20 M/s | Up to 4 s |
| The same | 3,600 MiB, 512 MiB | 7 M/s | 7.00 M/s | 410 to 525 µs in 11 seconds of 20, and up to 446 ms |
| The worker goes on polling beside its own disk's threads; two runs | | 7 M/s | 6.98 M/s in both | 647 µs to 770 ms; and 276 to 579 µs in 7 seconds of 12, and up to 188 ms. In RAM, 378 µs to 4.5 ms; and 278 to 362 µs. |
| The same again | | 7 M/s | 6.98 M/s | 427 to 525 µs in 8 seconds of 15, and up to 685 ms. In RAM, 276 to 335 µs. |
| The runtime may have a 16th of its budget on its way (not kept) | | 7 M/s | 7.00 M/s | 385 to 510 µs in 11 seconds of 15, and up to 569 ms |
| Old segments go one at a time | | 7 M/s | 7.00 M/s | 437 to 984 µs in 10 seconds of 20, and up to 94 ms. In RAM, 208 to 237 µs. |

Pacing made the disk's load even, at 0.9 to 1.2 GB/s, but did not raise the rate. The cap did: a runtime may have an 80th of its budget on its way to the pool, and that over the time to save is its most.
Loading the table showed the same, at 0.75 M objects a second under 128 MiB and 1.3 M under 256 MiB. What the polling change gains could not be told from the machine's noise, and in those runs RAM missed 200 µs too.

The longest stalls were first taken for noise, but came in the same second of each run. The first round of checkpoints freed 6 GB of segments at once, and the disk wrote a sixth as much while it discarded them.

At 512 MiB the runtime's share lasts about 25 ms, so any longer hitch of any server's disk stops the queries. The log's thread also took 12% of its core, and was switched in 2,100 times a second.

Not tried: a disk and a spare core for each server, and reusing segments. Every append now grows its file, so each sync commits the file system's journal, and each removal is followed by a discard. Reuse would spare both,
but needs another way to tell a torn batch.
