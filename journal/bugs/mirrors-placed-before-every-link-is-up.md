# Mirrors were placed before every link was up

**Found by** CI: `LostRecords.MirrorsThatHaveComeToShareTheirServersAreMoved` failed.

**How it showed.** On a busy machine, in 2 runs of 40, an opening saw its mirrors on two servers in place of three. A probe showed that it
could also leave them where they were, since it knew of only one server of their shard.

**Cause.** The owner learnt where shards lie from its routes for reads, which leave out a server until its link is ready. So mirrors
and twins could be chosen from a part of the pool, and be lost together.

**Fix.** It learns that from the heap's record.

**Test.** The same one, unchanged, which then passed 100 runs of 100. It shows the bug only by timing.

**Cost.** A small list for each shard whenever the routes change.

**Tried and failed.** Nothing.
