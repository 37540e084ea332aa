# Every 1,024th object lies in one shard

**Found by** a model-run reading of the order of making, before any release had it.

**How it showed.** Of a million small objects, every 1,024th lay in the same shard, and a quarter of every 256th did. If those are the headers of batches, or all that is kept, one pair of servers has all the load.

**Cause.** Every page of IDs went through the shards in the same order, from the same start.

**Fix.** A hash of the page's number chooses the start. Nothing stored depends on the order.

**Test.** `MakingOrderTest.ObjectsAtEvenIntervalsAreSpreadOverTheShards`.
