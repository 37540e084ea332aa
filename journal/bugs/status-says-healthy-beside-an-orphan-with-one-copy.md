# Status says healthy beside an orphan with one copy

**Found by** an independent, model-run test.

**How it showed.** An orphan lost a server, and `farheap status` went on saying that everything was on two copies.

**Cause.** Health counted only the catalog's shards.

**Fix.** A pool with a disputed or frozen heap is not healthy. The log says when the last holder of a disputed record has gone.

**Test.** `ForcedRecovery.ThePoolIsNotHealthyBesideAnOrphan`.

**Cost.** None.
