# A firewalled newcomer condemned the last server

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** One of two servers died, and its replacement could not dial the survivor, which was called `unreachable`. No heap could be made.

**Cause.** [The rule for a pool of two](pool-of-two-trusts-an-unproven-address.md) believed an empty server that reached nobody.

**Fix.** Such a word counts only from a server with at least half as much data as the one that it cannot reach.

**Test.** `StuckPool.AnEmptyNewcomerThatReachesNobodyDoesNotCondemnTheLastServer`.

**Cost.** None.

**Tried and failed.** Nothing.
