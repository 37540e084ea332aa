# Telling one pool from another

## The problem

Nothing named its pool. A leader believes the roll with the highest number, and removes the heaps that it lacks. So a recycled disk or a mistyped prefix
[removed every heap](bugs/recycled-servers-delete-every-heap.md), and five cases had this cause. But a pool must still rebuild an empty etcd by itself, with new
coordinators, and pools of 0.5 must upgrade node by node.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A random ID, which an empty etcd takes from the first server | A new pool would adopt a recycled disk's heaps. One with the default prefix would take over its neighbour's etcd. |
| A random ID, which an operator gives to an empty etcd | Losing etcd and the notes would need an operator, which it does not today. |
| A hash of the secret and the prefix | It needs no state. But two pools with one secret and an etcd each would be one, and a pool could never get a wholly new secret. |
| A random ID, which travels with a fingerprint of the secret and the prefix | Chosen. Two of the settings, etcd and a server must agree. |

## Where it is kept

| Place | Why |
|---|---|
| In the roll's notes, and not in the disk's identity file | Servers of 0.5 keep and log notes that they do not know. So their disks are marked as soon as a new coordinator leads, and no format changes. |
| Under a key of its own in etcd | A leader of 0.5 rewrites the claim without it, and stops at an entry that it does not know. The next new leader would then draw a second ID. |
| In a second file of the coordinator's note | The list of servers stays readable to 0.5. |

The ID is drawn with the first heap. A `pool init` given in error therefore does no harm until one is made: the pool still becomes the earlier one when a server of that returns.
A coordinator notes an ID only once a server has shown it, since one that only etcd has held can vanish with a restore.

## After a mistaken init

Release 0.5 merged the old servers' heaps into the new pool. That cannot be told from recycled disks under one secret, where the same merge removed heaps. They are now refused.
A refusal alone would let their heaps' names open empty, so while such a server keeps trying, no heap is made.

## What is left

- Two pools that are both still of 0.5 are told apart only by the servers that they name. With an empty etcd and no note, the first to be heard is believed, but no name is called absent while the other is heard.
- An etcd of 0.5 is [told from a backup](bugs/etcd-of-an-older-pool-passes-for-a-backup.md) only by the servers that it names.
- A disk whose every roll is damaged names no pool.
- A pool that is started from copies of another's etcd and disks has its ID.
- [The mark of a first start](first-starts.md#the-mark) can still stand for an init after a pool has run from a copy of the secret, if `pool init` ran on another machine. Copying leaves no trace on the original,
  so every input is that of a new pool. Only requiring `pool init` would close that, and every script that follows the manual of 0.5 would then hang.

## Wrong guesses

A followed process was first left to be refused. It would still have been a witness to the standbys, with an old roll and no mark of a restart, so it ends. Its end was then
taken as proof that its twin had ended, because the lifeline to its address bore their one ID.
