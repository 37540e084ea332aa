# Crash after swap loses flushed element

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One swap, one `evict()` and a crash lose a flushed element.

**Cause,** from reading. A swap is two plain writes, each saved by itself (src/containers/sequence_swap.cpp:15). A Vector cannot be written in a group, so the only safe form is a rearrange(), which copies the whole vector.

**Fix.** None yet. One to try: Save both halves together.

**Test.** `tests/known_bugs/crash-after-swap-loses-flushed-element`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
