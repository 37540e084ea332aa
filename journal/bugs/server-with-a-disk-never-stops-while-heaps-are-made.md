# A server with a disk never stops while heaps are made

**Found by** an independent, model-run test.

**How it showed.** With about 40 new heaps a second, `SIGTERM` took as long as they kept coming.

**Cause.** Each new heap was dealt onto the leaver, which then waited for new twins to be walked.

**Fix.** New heaps avoid a server that has asked to stop, while two others can take them.

**Test.** `Stop.AServerThatWantsToGetsNoNewHeap`.

**Cost.** None.
