# One lost record put a whole container out of reach

**Found by** a model-run reading of the code.

**How it showed.** After two of three servers died, a third of all roots threw `DataLost` when opened, and so did a third of the
remaining sequences, frames, lists and trees, though their data was sound. `root_names()` always threw. A vector that had lost the keys of its
undo record and first undo block did not open, though it had never been sorted.

**Cause.** A root's record, a header and a first node each lay in one shard.

**Fix.** Those records have [mirrors](../../docs/internals/heap-format.md#mirrors) in four shards on different servers. The outbox writes them with the record, in the same order
or journal, and a fetch that meets a loss reads them, so no container knows of them. An owner mends a record's mirrors before it relies
on it. Their container is listed as garbage, so 0.3.0, which would leave them stale, frees them.

The same work found four smaller faults:

- A `put` to a lost key threw `DataLost` if the owner had no credit at hand, since it then fetched the old size.
- A new owner's levelling of a lost shard made its first flush throw `DataLost`.
- The eight spare copies of `id-block` could all lie on one pair of servers. Every shard now has one.
- A new object's ID was chosen for a sound shard, but its count of owners could lie in a lost one.

**Test.** `LostRecords.*`.

**Cost.** A heap takes 20 KB more in the pool. A root takes about 1 KB more in the pool for each small record, and a frame's header or a tree's inner root is stored and sent five
times. Those of frames' headers, of trees' inner roots and of new roots are prepaid. An opening takes one more round trip, and a root's first use one for each mirrored key of its container.
`root_names()` scans the mirrors too. Saving a header waits for four more shards. The first opening after 0.3.0 rewrites every root's records in the background, and closing waits for that.

**Tried and failed.** Keeping the mirrors in the first four shards. A new heap's first shards go to the emptiest servers, so on a real pool all four
were lost together. Paying for no mirror: small frames then filled a pool to 160% of its limit, where it could not save
(`FullPool.IsNotOverfilledByTheMirrorsOfFrames`).

## What no fix can reach

A heap that 0.3.0 opened or imported last has no mirrors and no spare `pointer-id`. Both gaps give `DataLost`, as
[the promises](../../docs/reference/failures.md#what-a-lost-shard-can-take-with-it) say. No later release can help once the shard is lost, because two heaps that need
different answers then have the same bytes in every sound shard.

| Lost record | Two such heaps |
|---|---|
| A root's | The only root is `a` in one, and `b` in the other, and both names lie in the lost shard. `root("a")` must give the data in one, and an empty container in the other. No other lasting record has the name. |
| A layout | The same bytes were stored as `{id, cents}` in one, and as `{cents, id}` in the other, under one type name. A program must read one, and be refused by the other. |
| A header | One vector has had a `pop_back` that left its last chunk in use. That changes only the header, so the sizes differ and the chunks do not. |
| `pointer-id` | Both hold pointers with heap IDs X and Y. One was imported from X and points into Y, and the other the reverse. An import tells the coordinator only the new name. A guess would read another heap's pointer as one of its own objects. |

Each row needs the loss of only one record, and was checked against the code of 0.3.0. Opening the heap once with a later release, before any loss,
closes both gaps. After the loss, only the export's file still has the `pointer-id`.
