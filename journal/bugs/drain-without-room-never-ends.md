# A drain that could not fit in its rack was accepted

**Found by** an independent, model-run test of the control plane.

**How it showed.** In two racks of two servers, a drain stopped part way and waited for ever.

**Cause.** The check compared totals, though a shard's copies must lie in different failure domains.

**Fix.** Only capacity that can be paired across domains counts.

**Test.** `Drain.IsRefusedIfItsFailureDomainCannotHoldItsCopies`.

**Cost.** None. A drain can still stall later if the heaps grow, or a shard fits on no single server.

**Tried and failed.** Nothing.
