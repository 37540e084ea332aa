# A takeover during a stall of etcd lost writes

**Found by** an independent, model-run test of the core.

**How it showed.** etcd stalled for 2 s as a process opened with `take_over`. The healthy owner was fenced with no handover.

**Cause.** A fix had made the leader pass a request on only after a write to etcd. Meanwhile it answered that the owner was not heeding, and the asker took 1 s of that for an owner of 0.4.

**Fix.** The leader says that the owner ignores the request only once notices have really gone out to it for 250 ms. That serves askers of 0.5 too.

**Test.** `Ownerships.AnOwnerIgnoresAHandoverOnlyOnceItHasBeenTold`.

**Cost.** An owner of 0.4 is fenced a quarter of a second later.

**Tried and failed.** Nothing.
