# A drain put both copies in one failure domain

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A drain of a rack's only server was accepted, and the heap was then lost with the other rack.

**Cause.** The check left the leaver out before it counted domains, so it saw a pool with only one.

**Fix.** Such a drain is refused, as the docs say.

**Test.** `Drain.IsRefusedIfItWouldLeaveOneFailureDomain`.

**Cost.** That server must be stopped instead, which still hands its shards over, or wait for another in its domain.

**Tried and failed.** Nothing.
