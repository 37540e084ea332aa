# Evict waits for another shards server

**Found by** an independent, model-run test of earlier leads.

**How it showed.** With the coordinator and one of six servers stopped, a third of the shards are stuck. Once one write
to those is queued, every later evict() waits until the timeout, though its own object is on two sound servers.

**Cause**, with lines as in 0.3.0: Space::evict (src/runtime/heap/space.cpp:151) calls save_queued, which waits for
every shard (open_heap.cpp:297-300), and not for its own as is_saved(ticket, hash) would.

**Fix.** `evict` waits for the copies of its own key's shard only.

**Test.** `Waits.EvictNeedsOnlyItsOwnShard`.

**Cost.** None.

**Tried and failed.** Nothing.
