# A repair of a large overwrite onto a disk never ended

**Found by** an independent, model-run test of the core.

**How it showed.** A program flushed an overwrite of over 32 MiB and crashed. After a server died, the repair logged 400 MB/s for ever, and the shard kept one copy.

**Cause.** The page had the new value and the one that it replaced. The first made a backlog, so the second was refused, and the page was pulled again.

**Fix.** The backlog is judged once for a page, as it is for a frame of writes.

**Test.** `LargeRepair.OfAValueAndTheOneThatItReplacedEnds`.

**Cost.** None.

**Tried and failed.** Nothing.
