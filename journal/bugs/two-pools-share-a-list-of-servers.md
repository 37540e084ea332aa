# Two pools shared a list of servers

**Found by** a model's reading of the coordinator.

**How it showed.** Two pools have one secret, etcd prefix and `state_dir`, but their own etcds. Each one's coordinator replaces the
other's list of servers. After an empty etcd it would wait for the wrong ones, and could take its pool for a new one.

**Cause.** The list's file was named after the secret and the prefix alone.

**Fix.** The name also depends on the coordinator's `listen` address. One that has no list of its own may just have moved, so it takes all
those of its secret and prefix. A second pool that starts in a first one's folder therefore still waits for that pool's servers, and needs
a `state_dir` of its own: nothing tells it from the first pool with a moved coordinator and an empty etcd.

**Test.** `ServerMemoTest.IsNotReplacedByAnotherPoolsAndFollowsACoordinatorThatMoves`.

**Cost.** None.

**Tried and failed.** Nothing.
