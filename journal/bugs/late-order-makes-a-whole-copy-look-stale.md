# An order that was published late made a whole copy look stale

**Found by** `farheap-sim --disks --clones --absences --seed 930013788`, on f939e23f.

**How it showed.** A member fell silent, and the leader drafted its replacement. That waited 3.5 s for the witnesses. Meanwhile the silent server came back, and the other member,
the replacement and the owner all died. The record was then published, the shard was called lost, and `accept-loss` erased the whole copy.

**Cause.** A member that dies without seeing a shard's epoch proves that nothing was saved in it, and the leader had that rule. But it noted what a dead server had been sent only when it next reviewed the shard,
and no review runs at a standstill. By then the record was published, and counted as sent to everyone.

**Fix.** The catalog notes a server's `Absence` as it publishes a record without it, and every record reaches a server through `Catalog::send_record`, which ends that. The absence has the first epoch that the server missed in each shard.
That also covers two siblings: a member that is only silent then and is proved dead later, and a shard whose epoch changes again before the review.

**Test.** `LateOrder.*` has all three, and each failed before.

| Option | Verdict |
|---|---|
| Drop a draft whose members have gone | The first guess, and not built. Other edits rest on a draft, and it does nothing for a record that is already in etcd, as in the three tests. |
| Note only the first epoch that a server missed | It saved the seed, and failed both siblings. |
| Also grow the spans when a record is sealed | Too late: a review of the same draft had already called the shard lost. |
| Also grow them whenever a shard's epoch ends | It failed where the proof of death came after that. |
| Note the first missed epoch for each shard | Chosen. |

**What is left.** The leader may send the record to members that have died unnoticed, or be replaced itself. If the owner then goes too, nobody can tell that the ousted copy is whole. [That has no fix](../limits.md#what-stood). Reads throw `DataLost`,
and the copy stays until an operator gives it up. The simulator counts such seeds in `seeds_that_lost_two`, and still fails one if `accept-loss` runs beside a later owner.
