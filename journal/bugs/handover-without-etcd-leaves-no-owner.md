# A handover without etcd leaves no owner

**Found by** an independent, model-run test of handovers.

**How it showed.** etcd fails just before a process asks for the heap. The owner lets go, the new process cannot open, and nobody serves.

**Cause.** The leader passed each request on with no proof that it could still store a new owner.

**Fix.** It passes a request on only after a write to etcd that began later has succeeded. The owner lets go only on a request that follows its last flush. If etcd fails between that request and the open, nobody serves until it is back, and nothing is lost.

**Test.** `Ownerships.AnOwnerIsAskedToHandOverOnlyWhileTheStoreAnswers`.

**Cost.** While a process asks, up to one small write to etcd every 4 ms. The pause may last one such write longer. Not measured.

**Tried and failed.** Having the owner resume was not built. It cannot know that its close was not stored, and its program has already been thrown `HandedOver`.
