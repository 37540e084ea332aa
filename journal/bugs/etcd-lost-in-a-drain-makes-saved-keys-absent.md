# Losing etcd in a drain made saved keys absent

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two servers missed the leader for a second of a drain, and etcd was lost. A running program read flushed keys as absent.

**Cause.** That of [a drained server that became an empty copy](lost-etcd-makes-a-drained-server-an-empty-copy.md), with no failure of a server.

**Fix.** The same.

**Test.** The same.

**Cost.** The same.

**Tried and failed.** Nothing.
