# A removed heap returned from a paused server

**Found by** an independent, model-run test of the operator's tools. 0.3.0 has it too.

**How it showed.** A server was paused and replaced, and the heap was removed. The other servers restarted in turn, and etcd came back
empty. When the paused server woke, the heap was back: programs read removed data, and a later heap of that name could not be opened.

**Cause.** Only etcd and the servers that saw a removal remembered it. The roll's digest leaves out removed heaps, so the rebuilt catalog
looked whole, and the leader adopts any heap that it lacks.

**Fix.** A coordinator that leads again, and finds that etcd has gone back, stores the removals of its last term again, as it does quotas and drains.

**Test.** `MissedRemoval.IsStoredAgainByTheLeader`.

**Cost.** After etcd is lost, up to 10,000 more records are written before the pool goes on.

**Tried and failed.** Nothing.

## Why it stays open

If the leader restarts too, or another coordinator takes over, no node remembers the removal. With three coordinators and none stopped,
an independent, model-run test saw a standby win the empty etcd in three runs of three, so the fix seldom helps a pool that has standbys.
`MissedRemoval.KnownBugIsUndoneIfTheLeaderIsLostWithEtcd` is expected to fail.

A leader whose catalog matches the roll could take any unknown heap for a removed one. That was not tried, since a wrong guess erases a
live heap: one whose servers were forgotten, or one that belongs to a pool whose [empty etcd passed for new](empty-etcd-without-disks-passes-for-new.md).
