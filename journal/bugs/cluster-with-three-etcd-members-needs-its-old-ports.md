# Cluster with three etcd members needs its old ports

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A kept pool with three etcd members does not start if their ports are taken.

**Cause,** from reading. ReservedPort (src/cluster/scratch.cpp) falls back on any port, but an etcd that has data ignores --initial-cluster (launch_plan.cpp, plan_etcd), and dials its peers at their old ports. In the control, the servers' ports are taken instead.

**Fix.** None yet. One to try: Start etcd empty if a peer port has changed, since the servers can rebuild it. At least fail at once, and name the port.

**Test.** `tests/known_bugs/cluster-with-three-etcd-members-needs-its-old-ports`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
