# An empty etcd passes for a new pool if the coordinators' disks are lost too

**Found by** reading the code.

**How it shows.** etcd is emptied, the leader restarts with an empty `state_dir`, every server that has been in the pool
is silent, and two new ones join. An open makes a second heap under a name that the silent servers hold.

**Cause.** Nothing that the leader can read or hear has ever known of the old pool.

**Fix.** None is possible while a pool can start without an operator. The leader's inputs are those of a first start,
message for message, so it must act alike in both. When the old servers are heard, their heaps are recovered, and an open
of a doubled name is refused until one is removed.

**Test.** `LostStore.KnownBugWithTheCoordinatorsDisksItPassesForANewPool`, which is expected to fail.

**Tried and failed.** A required `init` command was ruled out on reading: pools that are set up as 0.3.0 documents
would no longer start.
