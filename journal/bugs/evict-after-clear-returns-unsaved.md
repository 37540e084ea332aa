# Evict after clear returns unsaved

**Found by** an independent, model-run test of the core.

**How it showed.** A program clears a map, sees that a key is gone, evicts that key, and crashes. The next owner reads
the old value. There is no fault but the crash.

**Cause**, with lines as in 0.3.0: Space::evict (src/runtime/heap/space.cpp:135) waits for an unsaved drop only if the
key has no entry. The lookup leaves a clean "absent" entry, which line 142 takes for saved.

**Fix.** `evict` ends by waiting for an unsaved drop, whether or not the key had an entry.

**Test.** `UnsavedClearTest.EvictingAKeyThatWasSeenGoneWaitsForIt`.

**Cost.** None.

**Tried and failed.** Nothing.
