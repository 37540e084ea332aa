# A rolling restart made a forget permanent

**Found by** an independent, model-run test of the control plane.

**How it showed.** Two forgotten servers came back intact after the others had been restarted with SIGTERM,
and their shards stayed lost. A drain of a lost shard's member never ended.

**Cause.** A lost shard's members could go with no handover, though they alone held the epochs since the loss.

**Fix.** A draining member of a lost shard is ousted, and stays until the others have pulled from it. It goes
at once only if the shard's gap is beyond doubt.

**Test.** `LastCopy.ThatWasForgottenJoinsUpAfterARollingRestart`, `LastCopy.ADrainOfALostShardsMemberEnds`.

**Cost.** A server that holds a part of a lost shard that nobody can pull from waits on SIGTERM for the
forgotten servers, or for the heap's removal.

**Tried and failed.** Nothing.
