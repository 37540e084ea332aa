# `accept-loss` empties a sound copy that has had no watermark

**Found by** seed 1200012363 of `--disks --absences`, on bfefbbc6. It lost saved writes. It was never seen on a real pool.

**How it showed.** A server with a disk was filled while a new owner levelled the shard, and was killed before the owner's first watermark reached it. Its twin, which had no disk, then died, and etcd went back.
The operator ran `accept-loss`. The leader emptied that last whole copy as "old or damaged", and the shard was lost.

**Cause.** The fill brought the owner's first write, 2.1, and the owner then sent 2.2. An extent's `through` follows only writes that go on from it, so it stayed at 1.93. The twin's substitute had heard that 2.2 was saved.
The check allowed for saved writes that a fill had brought, up to `earlier_newest`, but not for those that came after. So that watermark passed for proof that the disk was old.

**First fix,** since replaced. On a whole copy that has had no watermark, `earlier_newest` follows the owner's writes that go on from it. It is logged with them, and the format is the same. For such a copy, only that allowance reads it.

**Tried and dropped.** Comparing the watermark with the copy's newest write also passed the seed. But the check itself pulls the substitute's tail, so a disk that truly lacked 2.2 would have passed, and given old values.

**Test.** `LastCopysCheck.*` builds the seed's extents. Its second test holds the cases that must still count as old.

**What it gives up,** as a second reading found. A fill sets `earlier_newest` to the copy's newest write, which can lie past a write that it refused. So only a gap after the fill is noticed.
A disk that goes back to just then, by too little to be known as old, can now pass an `accept-loss` without that write. It passed before too, if the substitute's watermark was no later than the fill's end. That is the [limit](../../docs/limits.md) on a disk's last second.

## Two siblings

That reading also found two siblings, which emptied a sound last copy in the same way. Each test builds the extents. Neither has been seen in a seed or on a real pool, and they came too late for 0.7. [Such a copy is now kept](../last-copies.md), and its heap is sealed. That seal was needless.

| `LastCopysCheck.Counts...` | Cause |
|---|---|
| `TheWritesAfterAFirstWatermarkThatLags` | The copy takes 2.2 and 2.3, and then 2.4 with the watermark 2.2. Neither `through` nor `earlier_newest` follows 2.4, until a watermark catches up with the writes. |
| `AWriteThatWasSavedAfterTheSubstituteCame` | The substitute took a write before its first watermark, which therefore has a date. `weigh_watermark` makes no allowance for a fill's tail then. |

## The fix of all three

All three come of `through` stopping at a write that was saved before the copy joined. A watermark would say so, but an owner that is levelling sends none.
It does send a note whenever its stream to a member starts, as 0.7 does too, and the run after it has the first write that is neither saved nor acknowledged. So `through` now goes on from there, with no guess, and `earlier_newest` no longer follows writes.

Widening the allowance for `earlier_newest` would have passed both tests too. By reading, it would also have let more copies pass with a gap, so it was not built.
`StreamStart.*` checks the server's part.
