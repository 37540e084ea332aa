# Exit loses a write that a group only read

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** An exit beside a stuck group loses an unflushed write to a leaf that the group has only read. The status is 74.

**Cause.** The plain read now keeps a write pin on the leaf (src/containers/tree/tree.cpp; api/plain_reads.cpp for a hash map's own key), and the exit's flush cannot pass it.

**Fix.** A plain read takes a read pin, which a flush passes. The body's write pins count as guards at rest, so an exit saves past those too.

**Test.** `ReadInGroupTest.AnExitSavesWhatAStuckBodyHolds`.

**Cost.** Two more calls for each object of a group.

**Tried and failed.** Nothing.
