# A forgotten server that returns can overfill the pool

**Found by** the model that made [silent shards count](silent-shards-room-is-sold-again.md).

**How it shows.** Both servers of a shard are silent, and an operator forgets them. Other heaps fill the pool. The servers then return, and the shard
with them. Nothing is lost, but the pool is past its limit, so a repair can lack room. Quotas leave out lost shards too.

**Cause.** A lost shard takes no room, and a forgetting is undone by the server's return.

**Fix.** None. Dropping the returned copies would lose data to keep a limit. Holding their room would leave an operator no way to get it back.
Until objects are freed or a server is added, allocations throw `PoolFull`.

**Test.** `Credit.KnownBugForgottenServersThatReturnTakeThePoolPastItsLimit`, which is expected to fail.

**Weighed, and not built.** Holding the room until `heap accept-loss`. After a real loss, every heap in the pool could then be refused until each damaged one had been given up,
and a new leader knows neither the forgotten servers' capacities nor what they held.
