# A destructor beside a stuck pop never returns

**Found by** an independent, model-run test, which saw it in 0.7.0 too.

**How it showed.** One thread stayed in a `Queue`'s pop, in the element's `Codec`, and `main` returned. With a timeout of 2 s, the `Heap`'s destructor said that writes may be lost, and had not returned after 40 s. The manual says that it leaves the heap open until the exit.

**Cause,** from a stack. The barrier waits for the sequence's lock, so the flush timed out. After any failed flush the destructor ended the heap, and `CoreHeap::close` waits for the barrier with no deadline.

**Fix,** in part. If the flush timed out and the pool was not at fault, the destructor gives the calls in progress a second to end. If one stays, it leaves the heap open. The exit then flushes again, and the status is 74.

**Test.** `LastFlush.OfADestructorDoesNotWaitForAStuckPopToEnd`, which hangs without the fix. The script held on the fixed build.

**Cost.** Such a program waits out the timeout twice, and prints the message twice.

**Still open.** `tests/known_bugs/destructor-beside-a-stuck-pop-never-returns` shows two more ways, both seen on the fixed build. Their causes are from reading.

- Another thread keeps writing. A flush goes on for as long as the pool keeps saving, so it never times out, and nothing is printed. A plain `flush()` would wait in the same way.
- The pool is down as well (`FAULT=outage`). It gets the blame, so the heap is ended.

**A fix to try.** Have `ChunkedSequence::lock_for_flush` show its wait in `GuardWaits`, which has a timeout of its own. It must leave out a holder that is itself waiting for the pool, or flushes that now succeed would throw.
