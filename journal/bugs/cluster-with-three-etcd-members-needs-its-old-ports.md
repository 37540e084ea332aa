# Cluster with three etcd members needs its old ports

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A kept pool with three etcd members does not start if their ports are taken.

**Cause.** ReservedPort (src/cluster/scratch.cpp) falls back on any port, but an etcd that has data ignores --initial-cluster (launch_plan.cpp, plan_etcd), and dials its peers at their old ports. In the control, the servers' ports are taken instead.

**Fix.** If a peer's port has changed, `cluster up` starts etcd empty, and notes the new ports. The leader rebuilds the records from the servers' disks.

**Test.** `ClusterCommand.AKeptPoolStartsThoughItsEtcdMembersPortsAreTaken`.

**Cost.** None.

**Tried and failed.** The first version noted the ports with the call that syncs every file of the folder. That opened and closed `keeper.lock`, which ended the keeper's lock, so `cluster down` stopped nothing. The test's third start caught it.
