# One long run deadlocked a full server

**Found by** an independent, model-run test of the core.

**How it showed.** In heaps of 8 shards, four programs filled a pool with small entries and overwrote them. No node failed, but every flush
threw `Unavailable`. 0.3.0 does the same.

**Cause.** A crowded server refused writes to a shard whose tail had 64 KiB, even in the middle of a run. One run of small records makes a
longer tail than that. It was never acknowledged, so no watermark could shorten the tail.

**Fix.** The tail's length never stops the run that follows those that are saved, or that every member has seen. That also ends
[a deadlock with held overwrites](held-overwrites-deadlock-a-full-pool.md).

**Test.** `CrowdedServer.TakesTheWholeOfTheFirstUnsavedRunAndNoMore`.

**Cost.** A crowded server's tail can have one whole run for each shard. The server's bound on memory still applies.

**Tried and failed.** Nothing.
