# An ousted copy that had every saved object was not used

**Found by** an independent, model-run test that followed up earlier leads.

**How it showed.** A closed heap's server was paused and replaced. The survivor and the replacement died, and
the shard was lost though the paused server woke with all of it.

**Cause.** Every epoch needed a copy, even one in which nothing could have been saved.

**Fix.** An ousted copy's span now grows over each epoch in which the heap has no owner, or has a member that
died without being sent that epoch. By the same rule, a heap whose servers died before they heard of it is
empty, and not lost.

**Test.** `LastCopy.OustedFromAClosedHeapIsWhole`, `LastCopy.OustedForAServerThatHadDiedIsWhole`,
`LastCopy.OfAHeapThatItsServersNeverSawIsEmpty`. `LastCopy.ThatMissedASavedWriteIsNeverServed` guards the
other side.

**Cost.** None.

**Tried and failed.** An open-ended span would be simpler, but a coordinator of 0.3 would not end it at the
next open, and would serve stale data from it.
