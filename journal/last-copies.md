# No copy is emptied unless checked copies can refill it

## The problem

After `accept-loss`, a restarted copy was compared with whatever holders were left. If one of them, or the owner, seemed to prove it behind, it was emptied, even as the shard's last copy.
That proof is an inference from the eleven fields of an `Extent`. [It had been wrong once](bugs/accept-loss-empties-a-copy-with-no-watermark.md), and a second reading of that fix found two more histories in which it erases a sound last copy.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Teach `earlier_newest` the two histories | It would spare these two heaps a seal. But the last such patch left two siblings, and the next would still erase data. |
| Compare with the copy's newest write | Dropped earlier: the check pulls the substitute's tail, so a disk that is truly old passes, and gives old values. |
| Keep the copy, and call the shard lost | `accept-loss` gives up a lost shard's copies, and no clone reads them. The data would be kept for nobody. |
| Have the server list the heap as one from an old disk | It needs no new field. But that list is by heap, so one copy that is about to be refilled could seal the heap for another shard's sake. |
| Keep the copy, report it as *behind*, and seal the heap | Chosen. The leader already seals a heap whose shard rests on old disks. |

`CopyCheck::verdict` now gives `kOld` in one place, and only if `is_replaceable()`. The comparer asserts that in every build.

Under the seal, a copy used to be emptied on the word of any complete member with no less to clone. Two unfinished fills could so erase each other, and with the new rule they would have waited for each other.
So a copy makes way only for a member that has passed, or that ranks above it: whole before partial, then by watermark, then by ID.

## What it costs

- A last copy that is truly behind used to cost its shard, and the rest of the heap stayed open. Now the whole heap must be cloned, and a living owner is fenced. The clone has that shard's older values, where its keys used to throw `DataLost`. The command says that the heap may lack saved writes.
- The two wrong inferences are still made. They now cost a needless seal, and the clone is whole.
- A copy's report has one more field. A leader of 0.7 ignores it, so there `accept-loss` waits for such a shard, and erases nothing (from reading).

## What is left

A copy that is called old while a checked twin can refill it stays so, even if that twin is lost before the leader acts. That is the same as losing the twin just after the refill began.
