# A lost etcd and a late server opened a newer heap empty

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** A heap was made while one server was cut off. The others then lost power and etcd, and its name opened as a new heap.

**Cause.** The leader excused dead servers whenever its catalog matched the newest roll that it heard, even if its own note showed later rolls.

**Fix.** It then waits until they return or are forgotten.

**Test.** `LateServer.DoesNotLetALaterHeapsNameOpenEmpty`.

**Cost.** No heap opens in that state until an operator forgets the dead servers.

**Tried and failed.** Nothing.
