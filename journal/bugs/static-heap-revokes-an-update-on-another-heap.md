# A static heap's end gives up an update on another heap

**Found by** an independent, model-run test of the [write gate](../one-gate.md), which caused it. No release had it.

**How it showed.** A program has two static heaps, and returns from `main` while a worker is in a slow `update` of an element of the first. The update throws `Unavailable`, the process aborts, and the first heap's unflushed writes are lost.

**Cause.** During an exit, each heap's destructor revoked the stuck calls on every heap. The worker's gate was still open, so it threw at once.

**Fix.** A `RevocableCall` names its heap's gate, and a flush revokes only the calls on its own heap. A revoked call does not throw until that flush has ended.

**Test.** `LastFlush.OfAStaticHeapLeavesUpdatesOfOtherHeapsAlone`. No test forces a revoked call to go on during the flush.

**Cost.** An uncontended spin lock replaces each of the two atomic exchanges in an element's `update`. An exit waits a second for each heap with a stuck update. Not measured.

**Tried and failed.** Revoking all calls of whoever is inside the gate was not built. It would still give up an update on another heap that is nested with one on this heap.
