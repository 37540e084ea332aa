# Exit loses a write that a group only read

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** An exit beside a stuck group loses an unflushed write to a leaf that the group has only read. The status is 74.

**Cause,** from reading. The plain read now keeps a write pin on the leaf (src/containers/tree/tree.cpp:106; api/plain_reads.cpp:12 for a hash map's own key), and the exit's flush cannot pass it.

**Fix.** None yet. One to try: until it commits, a group has changed none of its pinned objects. So the exit can save past those pins, as it does past a write guard, or make the body a `RevocableCall`.

**Test.** `tests/known_bugs/exit-loses-a-write-that-a-group-only-read`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
