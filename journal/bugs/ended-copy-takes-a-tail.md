# A restarted server crashed when its copy was dropped in mid-comparison

**Found by:** `StrangersAtRandom.AnotherPoolsServersChangeNothing`, in one seed of 600.

**How it showed:** A simulated server dereferenced null in `ShardCopy::table_for`.

**Cause:** Its ousted copy had asked for a twin's tail. A record then dropped the copy, which
changes no shard epoch. The page was merged under the copy's generation at its arrival, so the test
for a stale page could never fail.

**Fix:** The page is merged under the generation that the copy had when it was last reviewed.

**Test:** `EndedComparison.TakesNoMoreOfItsTwinsTail`.

**Cost:** None.

**Tried and failed:** Nothing.
