# An update beside a reader never got `PoolFull`

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A heap has met `PoolFull` and freed a twentieth. An `update` that needs more than is left, of a key that another thread reads, throws
`Unavailable` ten times of ten in a healthy pool. [The bound on overdrafts](update-beside-a-reader-overfills-the-pool-and-saving-stops.md) caused this.

**Cause.** After a free, a waiter sets the leader's "full" aside for 600 ms, since the leader may not have heard of it. But this waiter is ended after 450 ms.

**Fix.** A write that others wait for sets it aside for 350 ms, which is still longer than the 250 ms between heartbeats.

**Test.** `LargeOverdraft.ThatCannotFitGetsPoolFullAfterAFreeToo`.

**Cost.** Such a write has less slack for a heartbeat that is late, so straight after a free it is likelier than others to get a stale `PoolFull`.

**Tried and failed.** Nothing.
