# One lost shard kept every vector, queue and list from opening

**Found by** an independent, model-run test of recorded histories.

**How it showed.** After two servers died, `root()` threw `DataLost` for containers that had nothing in a lost shard.

**Cause.** Opening counted or scanned the container in every shard, to find what a crash had left. It also gave up if
a checkpoint's record, or the record of a rearrangement, had its key in a lost shard.

**Fix.** Strays stay where they cannot be counted. A checkpoint with a lost record is stale. An ordered map then counts
by walking its leaves, and a list by its links; if a node is lost, only the calls that need it throw. A lost record of a
rearrangement matters only if the copy has a first block.

The same review found sound data being moved into lost shards, or hidden behind them:

- An ordered map's split and a list's insertion now take IDs in sound shards, as do owners' marks.
- A merge of two nodes keeps the sound one, if the other is lost but still resident.
- `sort()` and `rearrange()` throw, with nothing changed, if their copy would lie in a lost shard.
- A scan gives the objects of all sound shards before it throws.

**Test.** `LostContainers.*`.

**Cost.** In a heap with a lost shard, strays keep their room, and a container whose checkpoint is lost is counted at
each opening.

**Tried and failed.** Nothing.
