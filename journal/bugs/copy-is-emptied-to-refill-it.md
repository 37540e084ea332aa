# A whole copy was emptied so that its server could be refilled

**Found by** a model's reading of [the one judge of copies](../one-judge-of-copies.md), and then forced in the simulator.

**How it showed.** A server slept and was replaced. Its replacement fell silent, and the sleeper woke as the only place for a repair. The leader had it erase its copy and join empty.
The other two died before the fill had ended, and the shard was lost, though it had taken no write since the sleeper left.

**Cause.** A new owner does not level a released copy, so that may hold an unsaved write of an earlier owner, which would come back if it joined. The leader could not tell, and emptied every one.
It did the same to a set-aside copy that had rolled back with placeholders.

**Fix.** The server can tell. A copy with no write above its watermark needs no levelling, and one whose watermark is of the present owner has had it. The server says so in a free field of its rollback note, and joins with its copy.
So does a copy with placeholders: a new owner saves each such key again before it sets a copy aside, so the fill replaces them all.

**Test.** `CopyThatMakesWay.OutlastsItsHeir*`. The first is the former expected failure. `BringsBackNoUnsavedWriteOfAnEarlierOwner` guards the other side. The copy with placeholders has no test of its own.

**Cost.** None in messages or records. The fill is shorter.

**Tried and failed.** Keeping every recalled copy was built. A crashed owner's unsaved write then came back on one member, after the next owner had read the older value, and the guard above failed.

## The three cases that were left

The copy was still emptied if it had an earlier owner's tail, lacked room for a second copy of the shard, or was a forgotten member that held up a repair.
[One rule](../no-copy-goes-unless-spared.md) ended all three.
