# The old tail of a server that was catching up overwrote flushed values

**Found by** an independent, model-run test of the pool.

**How it showed.** A was paused and taken back. The other two were paused and forgotten, and the crashed program restarted. When they returned, two thirds of the keys read A's old values.

**Cause.** The new owner levelled the lost shard from A's tail, which was older than what the others had saved.

**Fix.** In a lost shard, writes that no member has in view are left to the repair. The leader makes their server the first member, from which the other is filled.

**Test.** `OldTail.IsNotSavedAgainInALostShard*`. `OldTail.ThatWasNeverSaved*` checks that the members still end up equal.

**Cost.** If only the second member has such a write, writes to the lost shard wait until it returns or is given up. Not measured.

**Tried and failed.** Leaving ended spans out of a server's tail was ruled out on reading, since the other member may have pulled them. [Writes in view](../writes-in-view.md) has the rest.
