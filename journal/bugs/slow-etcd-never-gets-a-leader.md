# Slow etcd never gets a leader

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** etcd's disk takes 1.2 s for each write, and etcd answers every request. A sitting leader works at
that speed, but no coordinator can ever become leader: no heap opens, and no server is replaced, for as long as the disk
is slow. A standby can also depose a slow leader, and then cannot lead either. That was seen once, with all of etcd's
syncs slow.

**Cause**, with lines as in 0.3.0: the first try of each request has 1 s (src/coordinator/io/etcd_client.cpp:167-180 resets
the patience at each answer). It times out, but is applied. The retry finds its own claim, and so reads no entries, and
Election::step_applied (src/coordinator/recovery/election.cpp:119) asks again with a new claim, which again has 1 s.

**Fix.** Only a prompt answer resets the patience. A slow one shows that the next request needs as much.

**Test.** `Etcd.StaysPatientWhileItsAnswersAreSlow`.

**Cost.** After a slow spell, a stalled member is left up to 3 s later, until one answer has been prompt.

**Tried and failed.** Nothing.
