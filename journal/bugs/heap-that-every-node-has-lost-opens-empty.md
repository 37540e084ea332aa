# A heap that every node has lost opens empty

**[A limit](../limits.md).** Found by the pool simulator's `--losses`, in about one seed of 1,500.

**How it shows.** Every server of a heap loses its memory, and etcd goes back to before the heap was made. The leader sees that etcd has gone back, and waits. An operator runs `pool recover --force`, which says that records are lost and that such a name will open as a new heap.
The heap's name then opens as a new, empty heap, where a lost one would throw `DataLost`.

**Cause.** No node has the name. Their state is that of a pool in which this heap was never made.

**Why it stays.** Only a further record of names could tell the two apart, such as in the coordinators' `state_dir` or on every witness, and it too can be lost. That was not built.
Refusing every new name after such a rollback would stop the pool for good. The pool does refuse until the operator's word, and the test requires that.

**Test.** `Rollback.LimitAHeapThatEveryNodeHasLostOpensEmpty`.
