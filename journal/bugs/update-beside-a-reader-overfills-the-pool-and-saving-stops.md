# An `update` beside a reader overfilled the pool, and saving stopped

**Found by** an independent, model-run test of the core. Version 0.3.0 has it too.

**How it showed.** In a nearly full pool of two 128 MiB servers, an `update` grew a value to 40 MiB while another thread read the key.
It returned, and no flush ended from then on, even once the value was erased.

**Cause.** After a reader had waited 1 ms, the write got an overdraft of any size, unless a server had refused by then. The servers
could not hold it, and its shard's stream stayed behind it.

**Fix.** A heap's overdrafts on one server total 4 MiB at most, which also bounds many `make`s under one guard. A write that may not
overdraw waits up to 450 ms for real credit. It asks the leader at once and does not back off, since the leader takes 300 ms to call a pool full.
Then it throws `Unavailable`.

**Test.** `LargeOverdraft.IsNotGivenForWhatTheServersCannotHold` and `LargeOverdraft.IsNotGivenInParts`.

**Cost.** A reader can wait 450 ms behind such a write. With a pool that is down or slow, the write throws where it used to wait.

**Later.** That bound still overfilled a server with under 4 MiB of headroom. A bought reserve has replaced overdrafts: see [No write without credit](../paid-writes.md),
and `LargeOverdraft.IsNotGivenByASmallServer`.

**Tried and failed.** Nothing. Overdrawing on the leader's word that it is making room was turned down: that speaks of one server, and
holds the room for no one. A bound of 256 KiB would make ordinary updates of hot keys throw in a failover.
