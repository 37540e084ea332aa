# Local visit waits behind another keys miss

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** In an outage, a pipeline's visit of a local key can wait behind another key's miss.

**Promise.** B5 and CORE-13. "Accesses to local objects never wait on the network", and while the pool is cut off, local
objects work. PIPE-8 gives visits of different keys no order.
The pool pauses. One batch reads a remote key and a local one, which another thread's update holds for 100 ms. A second
later nobody holds the local key, and get() reads it at once. But a new batch that reads only that key waits for the
rest of the outage, up to the whole timeout. So does every later visit of that key through this pipeline, and a loop's
writes of it.
Cause (from reading):
visits that have waited 5 to 10 ms go to one task for each batch, which makes them one after another
(Stragglers::serve, src/runtime/pipeline/stragglers.cpp). The local visit is behind the miss there, and stays the first
of its key's line meanwhile (KeyLines). When the miss times out, the local visit fails too, without having been tried.
The control starts the first two visits as two batches.

**A fix to try.** Let that task wait for whichever of its visits can go on, or send a visit that was only busy round again.

**Fix.** None yet.

**Test.** `tests/known_bugs/local-visit-waits-behind-another-keys-miss`, which is expected to fail.
