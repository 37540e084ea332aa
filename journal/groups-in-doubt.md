# A heap with a group in doubt does not open

## The problem

An owner crashes while it saves a group, and so many servers are forgotten that a piece of the journal is lost with its twin. The next
owner finished the sound shards, and its first save voided the journal. The lost shards then came back without their part, and nothing threw.

## When to refuse

The values are beyond reach, so the open must throw. The question was how it knows that a batch was under way.

| Evidence | Verdict |
|---|---|
| The last owner did not close the heap, and the format allows groups | An open that is refused closes the heap, so the second would pass. It also refuses after every crash beside a lost shard, and imports have that format too. |
| A mark that each owner keeps while it uses groups | It costs nothing for each batch, but still refuses after crashes between batches. |
| The shares in sound shards | Exact, but a small group may lie wholly in lost shards, with its journal. |
| The same, and every other shard gets an empty share | Chosen. The format is unchanged, and 0.4 reads it. |

So an open throws only if no whole journal is found, the shares show a batch with copies in a lost shard, and that shard is not lost for good.
If every shard is lost, nothing can show that no batch was under way, so [the heap opens only to be destroyed](bugs/wholly-lost-heap-cannot-be-destroyed.md). A batch that 0.4 wrote has no empty shares.

Each batch of groups now writes and erases a record of 24 bytes in each of the 64 shards that it did not touch, in round trips that it made anyway.
On four servers that shared three busy cores, a group of two small puts and its flush took a median of 0.68 to 0.86 ms, against 0.44 to 0.72 on 0.4
(four runs of 600 each). That is an upper bound, since this build had `-O1` and that of 0.4 was a release. Two plain puts and a flush took 0.06 to 0.17 ms on both.
A group now also waits for every shard, so one silent server holds up each group until it is replaced.

## Giving up

`farheap heap accept-loss` drops the old copies of a heap's lost shards from its record. Those shards go on throwing `DataLost`.

| Tried or weighed | Why not |
|---|---|
| The leader drops copies on servers that are proved dead by itself, which would spare the command | It was built. `Failure.ALostShardsOldCopiesAreGivenUpOnly…` forbids it, since it makes every mistaken proof final. |
| The shard becomes whole again, with what has been written since | Lost keys would read as absent. An absent count means one owner, an absent `id-block` a new heap, and an absent header an empty container. |
| An export leaves those shards out | The imported heap would have the same absent keys. It would take a way to store a loss in the new heap, whose shards differ. |
