# A flush saved nothing once a sequence's last chunk was lost

**Found by** independent, model-run tests of recorded histories and of the containers.

**How it showed.** A `Vector` had staged elements, and their chunk was in a lost shard. Every flush threw `DataLost`
and saved nothing in any container, so a restart read old values from sound shards.

**Cause.** The sequence's `before_flush` fetched that chunk. Its exception ended the barrier before anything was saved.

**Fix.** A barrier catches `DataLost` for each attachment, goes on, and has the next flush report it. A sequence whose
stage cannot reach its chunk keeps the elements staged, publishes all that comes before them, and reports that once.

**Test.** `LostContainers.AFlushSavesTheRestAndThrowsOnceIfTheChunkOfStagedElementsIsLost` and
`LostContainers.AnAttachmentThatMeetsALossKeepsNothingElseFromBeingSaved`.

**Cost.** None.

**Tried and failed.** Nothing. Dropping the stage was rejected: if the shard came back, its chunk would show zeros.
