# Knowing that a disk is old

## The problem

Copies were judged only against each other, on the assumption that at most one disk is old. So two images of one moment passed with no error, and so did one image after `accept-loss`, however old they were.
Expected-failure tests showed both. [No rule can close the gap wholly](operators-word.md) without a third party in every save, but one can shrink it from any age to a second.

## The rule

A disk counts the batches that change its copies, etcd remembers the count, and a disk that returns below it is known to be old. [Restarts](mechanisms/restarts.md#old-disks) has the details.
The options below were weighed on paper. Only the chosen ones were built.

| What is counted | Verdict |
|---|---|
| The log's entry number | It needs nothing new on the disk. But each start appends its state and a census, so an old disk that is started often enough with no leader catches up. After a refill the number would also have to go back in etcd. |
| A counter that each heartbeat raises | It adds four syncs a second, and a lone writer's save can queue behind one. |
| Each shard's watermark | It would tell which shards an old disk still has whole. It grows with the shards, and not with the disks. |
| A counter in each batch that changes a copy, from the briefing on | Chosen. It adds 45 bytes to a batch that is padded to 4,096, and no sync. |

| Where etcd keeps it | Verdict |
|---|---|
| An entry for each disk | A coordinator of 0.6 stops at an entry that it does not know. Each write of an entry also sends a roll, which witnesses must sync. |
| In the claim | An idle leader would write it again every 400 ms, and a leader of 0.6 would drop it. |
| One key beside the claim | Chosen. It rides on a renewal, so it adds no transaction. It is 4 KB for 256 disks, written at most three times a second, and never while they are idle. |

| What an old disk's word is worth | Verdict |
|---|---|
| Nothing | This was the plan. But after a power cut the sound twin has no other witness, so one old disk would need an operator, which it did not before. |
| As before, for a disk that is not known to be old | Chosen. Such a disk lacks a second at most, and any word only adds to that. An old disk takes only the word of a copy that has passed, which needs no new field between servers. |

| What `accept-loss` does with only old copies | Verdict |
|---|---|
| Calls the shard lost | It is safe, and destroys the only data that is left. |
| Renames the heap | The old name would then open as a new, empty heap. |
| Lists the heap in the rolls | The list could be lost apart from the record. |
| Seals the record | Chosen. A server passes an old copy only under a sealed record, so the order of messages cannot matter. |

The seal first took the place of the owner's label. A leader of 0.6 knows nothing of that: one that took over opened a sealed heap on 2,000 old values of 2,000, and its owner's label replaced the seal.

| Where the seal is kept | Verdict |
|---|---|
| In the label, and servers carry it into each later record | Two records with one ID would differ. A server that joins later never sees the seal, so moves would wear it off. |
| In the label, and servers refuse a later record without it | etcd and the servers would then disagree for good, so the heap could not be repaired. |
| As the last owner epoch, 2³² − 1 | Chosen. A leader of any release only raises that number, so the seal is in every later record, with no new state. Servers of 0.6 already refuse a record beyond it. |

## What it costs

- A leader of 0.6 still grants the open, so the program gets `Fenced` from the servers, with no word of the seal. A server of 0.6 then follows no record of that heap until it is upgraded.
- A sealed history that loses a dispute seals the winner, whose owner epoch must pass the loser's.
- A heap is sealed even if the old disk had missed none of its writes, since the count is the whole disk's.
- A pool whose drives all confirm syncs too early used to come back from a power cut with its last writes silently gone. Now it may need `accept-loss` and a clone of each heap.
- Sealing fences a living owner, even if only one shard is behind. Calling that shard lost would spare the owner, and destroy the only data that is left.
- If an image is mounted by mistake and any of its copies passes or is refilled, the right disk is old from then on.

## What testing found

Each showed on real processes, with a control. `OldDisks.*` has a test for each.

| What happened | Cause | Fix |
|---|---|---|
| Two old disks served 2,000 old values of 2,000. One had failed a sync before its briefing, and been stopped and started. | Once asked to stop it talks round the sync gate. It reported its own low count, though its note of being old never reached the disk. | A server never reports less than its briefing gave. |
| `accept-loss` said that it would seal the heap, and then erased all 64 shards. The program was still running. | Its watermark proved every copy to be behind. So could a substitute's. The promise of a clone held only if nobody knew better. | Only a complete member's proof counts against a disk that is known to be old. |
| Snapshots were mounted by mistake and nothing was saved. The right disks were then called old, and the heap would have been sealed. | Each server's briefing starts new epochs, which the others logged and counted. | Unchecked copies do not raise the count. |

The simulator's random seeds all but never seal a heap, since they spoil one disk at a time: none of 2,700 with `--losses` did. So a patched one ended 666 seeds by taking any number of disks back to images from amid the faults.
It sealed 336 heaps, and no other gave an old value. Eleven had a lost shard. In the two that were traced, both members came back with no copy of it.
With the seal as an owner epoch, 151 such seeds sealed 70 heaps: 68 gave a clone. The other two threw `DataLost` for a lost shard and a corrupt object. [One cause of such a lost shard](bugs/two-old-disks-condemn-each-other.md) was later found and fixed.

## What is left

A heartbeat comes every 250 ms and a renewal every 400 ms, so etcd lags by about 0.7 s, and for as long as no leader runs. A disk that lacks only such writes equals one that lost power a moment earlier.
`Disks.LimitTwoDisksThatLackOnlyTheLastSecondPass` and `DiskWithNoTwin.Limit*` show it. An etcd that goes back takes its counts back too.

The old test of two images no longer showed the bug, though it cut the power straight after its last write: its 40 saves took long enough for a count to be stored.
