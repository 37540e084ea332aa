# A cache's put read as a miss after a shard was lost

**Found by** a chaos run, and independent, model-run tests of the containers and of recorded histories.

**How it showed.** With a shard lost and the cache full, `put` and `flush` returned, and `get` of that sound key missed.

**Cause.** Making room met an entry in the lost shard. The waiting put became an erasure, and the flush swallowed the error.
A lost segment of the line likewise failed every later store that needed room.

**Fix.** A sweep steps over a lost entry, which stays in the totals. The line puts no segment in a lost shard. If it has
lost one, it forgets its order, and stores list the entries again. A recount skips lost shards, and the totals then throw
`DataLost`. A put to a lost key throws, or if it was already waiting, the next flush does. `clear` drops all that is
sound, and then throws if lost entries may be left.

**Test.** `LostCache.*`.

**Cost.** Lost entries take up capacity until the next opening, or until nothing else is left to drop. A cache that has met a
loss is counted again at each opening.

**Tried and failed.** Nothing.
