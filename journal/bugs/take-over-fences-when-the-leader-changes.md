# A takeover fenced the owner when the leader changed

**Found by** an independent, model-run test of the core.

**How it showed.** The leader restarted during a handover, and the owner was fenced 2 s into a wait of 30 s.

**Cause.** The second after which an owner counts as one of 0.4 ran out while nobody led.

**Fix.** [The leader no longer guesses](take-over-during-an-etcd-stall-loses-writes.md). For leaders of 0.5, the asker also needs ten answers from the owner with no heed.

**Test.** The same test. None forces the asker's count.

**Cost.** None.

**Tried and failed.** Nothing.
