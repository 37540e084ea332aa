# The last whole copy was emptied after its heir had died

**Found by** an independent, model-run test of the pool under faults.

**How it showed.** A forgotten server returned to a lost shard. One new member pulled its copy and died, and the other was paused.
The leader still had the returned server erase its copy, to join empty. The heap was gone.

**Cause.** With no spare server, a returned copy was erased on the strength of a single other.

**Fix.** It joins with its data, since the other member has pulled all of that, and the two end up equal. If this leader has not
seen that pull, the copy is erased only beside two others, or once an operator has forgotten the failed member.

**Test.** `ReturnedLastCopy.*`.

**Cost.** In that last case saving waits until the member is back or forgotten, or a server joins.

**Tried and failed.** Releasing the copy, so that its server pings the heir first, was ruled out on paper. The heir can die just
after the ping.
