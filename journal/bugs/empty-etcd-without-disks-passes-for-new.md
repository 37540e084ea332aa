# An empty etcd passes for a new pool if the coordinators' disks are lost too

**Found by** reading the code.

**How it shows.** etcd is emptied, the leader restarts with an empty `state_dir`, every server that has been in the pool
is silent, and two new ones join. An open makes a second heap under a name that the silent servers hold.

**Cause.** Nothing that the leader can read or hear has ever known of the old pool.

**Fix.** Such a leader waits for `farheap pool init`. A secret that has just been made stands for that command once.
[The journal](../first-starts.md) has the design.

**Test.** `LostStore.WithTheCoordinatorsDisksMakesNoSecondHeapOfAName`, `FirstStart.*` and `FirstStartMarkTest.*`.

**Cost.** One command when a pool is first deployed on several machines.

**Tried and failed.** At first a required command was ruled out, since pools that are set up as 0.3.0 documents
would no longer start.
