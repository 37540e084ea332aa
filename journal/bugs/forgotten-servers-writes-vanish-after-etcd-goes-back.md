# Forgotten servers' writes vanish after etcd goes back

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9106013`. It has not been shown on real processes.

**How it showed.** If etcd goes back, and the only servers with a heap's newer records are forgotten, the heap returns to older
copies with no error. It stays so though those servers come back.

**Cause.** The old record's members were sound, and the operator's word ended the wait for the servers that knew better. See [the
operator's word](../operators-word.md). Read from the trace, and not traced to a line.

**Fix.** None: it is open.

**Test.** `Simulator.KnownBugForgottenWritesVanishAfterEtcdGoesBack`, which is skipped if the seed does not show it.

**Tried and failed.** No fix has been tried.
