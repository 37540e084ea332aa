# Copies that returned to a lost shard were never levelled

**Found by** an independent, model-run test of the core.

**How it showed.** A program crashed with writes on one server. Both of the shard's servers were forgotten, and
the heap was opened. They returned one after the other, the new copies differed for good, and after a failover
the owner read older values than it had read.

**Cause.** An owner levels only the empty members of a lost shard. When the old copies came back, each member
pulled from whichever was there, and reads were served meanwhile.

**Fix.** With no complete member, one member pulls from the ousted copies and the others from it, so they end
equal. An owner that could not level a shard reads nothing from it until every member is complete.

**Test.** `UnevenCopies.*` in the simulator.

**Cost.** A repair with no complete member fills its two members in turn. Reads of a returned shard wait for
both. While such a shard is lost, a close does not spare the next open its levelling.

[A second fix](returned-copies-differ-after-a-failure.md) covers a failure or a new owner in that repair.

**Tried and failed.** Setting the old copies aside was ruled out on reading: empty members have no watermark,
and any other cutoff could take back saved writes.
