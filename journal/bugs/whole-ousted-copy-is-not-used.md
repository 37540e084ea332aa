# An ousted copy that had every saved object was not used

**Found by** an independent, model-run test that followed up earlier leads.

**How it showed.** A closed heap's server was paused and replaced. The survivor and the replacement died, and
the shard was lost though the paused server woke with all of it.

**Cause.** Every epoch needed a copy, even one in which nothing could have been saved.

**Fix.** An ousted copy's span now grows over each epoch that no owner was sent, that a member died without
being sent, or in which the owner says that it saved nothing. By the same rule, a heap whose servers died
before its first save is empty, and not lost.

**Test.** `LastCopy.Ousted*`, `LastCopy.OfAHeapThatItsServersNeverSawIsEmpty`, and the simulator's check of
every record. `LastCopy.ThatMissed*` and `LastCopy.AnOwnerThatWasAway*` guard the other side.

**Cost.** `DataLost` comes one change to the record later, or 2 s if the owner does not answer.
[A later fix](whole-copy-is-not-used-after-its-owner-ends.md) covers an owner that has ended.

**Tried and failed.** An open-ended span would be simpler, but a coordinator of 0.3 would not end it at the
next open, and would serve stale data from it. Replacing the dead members while the owner's word was awaited
let a flush succeed on a shard that then proved lost, so a dead member stays until the verdict.
