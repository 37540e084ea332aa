# A server with a part of a lost shard does not stop

**Found by** the pool simulator's first runs with `--losses`, in seed `620001814 --losses --disks`: one in 3,000.

**How it showed.** A server with no disk was asked to stop, and had not 120 s after the last fault. It said "add a server, or remove the heaps", though the pool had servers to spare.

**Cause,** by reading. A shard was lost, because a disk with two of its spans had been destroyed and forgotten. `count_needed_copies` takes a forgotten disk for one that may return, and the shard would then be whole, but only with an early span
that the stopping server alone has. The fills of a lost shard do not pass such a span on, so the server has no heir.

**Not fixed.** Counting a forgotten disk as dead is one word, but a hasty `server forget` could then no longer be undone, which turns a wait into a loss. The right fix is to pass on every span of a lost shard. There was no time to try it.

**Test.** None. The seed shows it at c13dd9c5. Later changes gave it another schedule, and a short search found no other. It needs a forced sequence.
