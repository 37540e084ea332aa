# A slow answer within a short timeout was thrown away

**Found by** an independent, model-run closing check. It came with the [fix for a lost datagram](one-lost-datagram-outlasts-a-short-timeout.md), and no release had it.

**How it showed.** With a timeout of 500 ms and round trips of 300 ms, 15 misses of 20 threw `Unavailable`. Nothing was dropped.

**Cause.** That fix moved a read to a stream after half of the timeout. The move claims the read, so its datagram's answer was dropped, and the stream's came too late.

**Fix.** A read again moves after a second, or when its repeats run out. The script now has 1 miss of 20 throw, and allows 2. Six more runs on a busy machine gave 0 to 4, where 0.5.0 gave 0 to 2.
Those were not traced. A link that has not yet learnt of long trips uses up its repeats in about 130 ms, which fits.

**Test.** `ReaderWithAShortTimeout.TakesAnAnswerThatComesAfterMostOfIt`, which fails without the fix.

**Cost.** None known.

**Tried and failed.** Hurrying only the first two repeats changed nothing. The test's first form had a second copy whose link knew no long trip, so the repeats ran out
with either fix. It now has one copy.
