# Cluster down in a container leaves the pool running

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Run from another PID namespace, as in a container that shares the folder, it says "The pool has
stopped" and exits 0. The pool runs on, with its keys and etcd's files deleted, and `cluster down` can no longer stop
it.

**Cause**, with lines as in 0.3.0: F_GETLK gives 0 for a holder outside the caller's namespace, which holder_of
(apps/farheap/cluster_commands.cpp:26-30) also returns for "not locked".

**Fix.** A lock whose holder cannot be named still counts as held. The command then refuses, and says to stop the pool
from its own container.

**Test.** `ClusterCommand.DownFromAnotherPidNamespaceIsRefused`. It was written after the fix, and the script showed the
bug on 0.3.0.

**Cost.** None.

**Tried and failed.** Nothing.
