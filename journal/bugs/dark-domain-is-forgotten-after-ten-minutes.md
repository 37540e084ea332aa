# A dark failure domain was forgotten after ten minutes

**Found by** reading the code of the status.

**How it showed.** Ten minutes after one of two domains went dark, or at once under a restarted coordinator, the status said healthy, though every shard had both copies in the other.

**Cause.** Only the roster knew of that domain, and its servers left the roster once they held no copy.

**Fix.** While a pool is down to one domain, the claim and each roll list the others' servers, and the leader keeps them on its roster. They go when they are forgotten, replaced, drained or stopped for good.

**Test.** `Domains.ADarkRackIsMissedForAsLongAsItIsDarkAndByEachLeader`.

**Cost.** To go on with one domain after a crash of the other, forget its servers.

**Tried and failed.** Nothing.
