# Deposed leader raises a false critical alert

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A leader that has lost etcd raises `FarheapStandstill` in a healthy pool.

**Promise.** Each alert fires on its condition, and `farheap_pool_*` comes from the leader (OPS-15, docs/operating/metrics.md).
The leader loses its way to etcd, as when its machine's own member is cut off, and the standby takes over. The pool is healthy,
and heaps open. The old leader goes on serving `farheap_pool_*` from its own stale state, with farheap_pool_standstill at 1.
So FarheapStandstill fires for as long as that lasts, and `farheap status`, which it says to ask, names nothing to wait for.

**Cause.** Collector::Collect (src/coordinator/io/metrics.cpp) adds the pool's series whenever `leading` is set, and a leader
learns that it was deposed only from etcd. packaging/alerts.yml takes the maximum over all coordinators.
The control ends the leader instead.

**Fix.** None yet.

**Test.** `tests/known_bugs/deposed-leader-raises-a-false-critical-alert`, which is expected to fail.
