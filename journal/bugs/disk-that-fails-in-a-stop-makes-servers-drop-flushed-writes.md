# A disk that fails in a stop makes servers drop flushed writes

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** A replaced server got `SIGTERM`, its twin died, and its disk failed. Saved keys read as absent. Later the healthy pool lost 143 to 262 of 2,000 flushed writes.

**Cause.** Three faults in a row. `SyncGate::pass` drops the answers of a server whose disk has failed, and a stop then resumes them on the same link. `ReadThrough::on_frame` gave every pull one ID, and paired pages by order, so a copy merged another shard's page and its watermark. `ShardCopy::write` skipped the writes under that watermark, and said OK.

**Fix.** [Each of the three](../paired-replies.md). No page follows a withheld one on its link. A page opens only with the request whose ID it has. A skipped write is refused, unless its own message calls it saved.

**Test.** `PairedReplies.NoPageFollowsOneThatAFailedDiskHasWithheld`, `ALostPageIsNotMadeUpForByTheNext` and `ACopyWithAWatermarkThatNoOwnerGaveConfirmsNoWriteAndIsReplaced`, each seen to fail without the fix. The script holds.

**Cost.** A read whose page was withheld waits up to 3 s for a new link.
