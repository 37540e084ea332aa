# One `heap remove` deleted two heaps

**Found by** an independent, model-run test of earlier leads.

**How it showed**: The leader removed a heap, and died before its answer arrived. The command repeated its
call to the next leader, which deleted a newer heap of that name.

**Cause**: Calls are repeated until they have an answer, and this one carried the name.

**Fix**: The command looks up the ID once, from a record that the servers vouch for, and sends that. A repeat
succeeds and changes nothing. `server drain` and `server forget` go by ID too, and an export checks that it
opened the heap that it looked up.

**Test**: `ActingOnce.ARemovalWhoseAnswerIsLostSparesTheNextHeapOfThatName`,
`Removal.ByIdCanBeRepeatedAndTouchesNoOtherHeap`.

**Cost**: One more call for each command. `server drain` and `server forget` need coordinators of 0.4.

**Tried and failed**: Nothing.
