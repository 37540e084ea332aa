# A late permission to stop took the last copy

**Found by** an independent, model-run test of the core.

**How it showed.** One server of two got SIGTERM as etcd stalled, and the other then crashed. When etcd returned, the first was told that it could stop, and left with the only copy.

**Cause.** The leader decided, and queued the answer until its write was stored.

**Fix.** It judges the pool again at that moment, and answers with that.

**Test.** `Stop.APermissionThatWaitedForEtcdIsJudgedAgain`.

**Cost.** None.

**Tried and failed.** Nothing.
