# Stopping servers behind proxies stalled the pool

**Found by** an independent, model-run test of the core. No release had it.

**How it showed.** Three of five servers behind published ports were drained and stopped, and no heap opened until an
operator forgot them.

**Cause.** They left while still witnesses, and [a witness now counts as gone only on proof](firewall-hides-rolled-back-etcd.md),
which a proxy never gives.

**Fix.** A server that is drained or let go is replaced as a witness. One that the leader has let go counts as gone once its port
refuses.

**Test.** `UnprovedEnds.*`.

**Cost.** None.

**Tried and failed.** Nothing.
