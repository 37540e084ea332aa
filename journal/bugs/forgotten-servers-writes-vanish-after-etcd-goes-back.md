# Forgotten servers' writes vanish after etcd goes back

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9106013`. It has not been shown on real processes.

**How it showed.** If etcd goes back, and the only servers with a heap's newer records are forgotten, the heap returns to older
copies with no error. It stays so though those servers come back.

**Cause.** The pool had gone on without its forgotten witnesses. When those returned, they vouched for an etcd that had gone back to their time, while the later servers were silent.

**Fix.** A coordinator notes the number of each roll on which the servers or witnesses change. If etcd and all that it hears are behind that, it waits for the noted servers. If two or more are given up, each heap that rests on servers which may have slept is *outdated*: it neither opens nor changes until they return, or until `accept-loss`. A leader with no note, or whose etcd comes from a snapshot, [waits for an operator](../recovery-command.md). It stays open if etcd's files and the `state_dir` go back together, since every input is then that of a sound pool.

**Test.** `ForgottenWitnesses.*`. `ForgottenWitnessesAndOldFiles.LimitTheHeapOpensOnItsOlderCopies` forces what is left.

**Cost.** One more small file in `state_dir`. A heap that had in fact not changed may need `accept-loss`, and a restarted server that holds it waits for that too.

**Tried and failed.** Nothing.
