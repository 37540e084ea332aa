# A cache's put was undone when its shard returned

**Found by** an independent, model-run test of the core.

**How it showed.** `Cache::put` returned while both servers of its key were silent. They were forgotten, and a flush
threw `DataLost` once. They returned, and `get` gave the value that the put had replaced.

**Cause.** A put returns before the lookup of what it replaces. If that lookup threw `DataLost`, the put was dropped,
and nothing was written over the old entry.

**Fix.** The key is erased unread, and the put is then stored. Both go to the shard's new members, as a `HashMap`'s write
does.

**Test.** `LostCache.APutThatIsLostLeavesNoOldValueToComeBack`.

**Cost.** Nobody knows what the old entry added to the totals. So once its shard is back, the totals and `clear` throw
`DataLost` until the next opening counts again. `clear` still drops every entry first.

**Tried and failed.** Only erasing the key made it read as absent while its shard was lost.
