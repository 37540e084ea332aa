# `size()` in another map's update threw after a restart

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** `stats.update(key, [&](auto& n) { n = users.size(); })` worked while `users` was wholly resident, and then threw `UsageError`.

**Cause.** Saving one container refused any caller with a write guard, as a flush of the heap must.

**Fix.** It refuses only a write guard on that container. Under any other, it finds the dirty keys by itself, since the barrier's task may be
waiting for the caller.

**Test.** `CountsUnderGuardsTest.AMapThatIsNotResidentIsCountedInAnothersUpdate`.

**Cost.** After many writes, the first such call walks the whole index. Two threads that each count the map that the other is
writing can wait for each other until the timeout, as with guards that are taken in opposite orders.

**Tried and failed.** Nothing.
