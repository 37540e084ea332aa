# Crash after swap loses flushed element

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One swap, one `evict()` and a crash lose a flushed element.

**Cause.** A swap is two plain writes, each saved by itself (src/containers/sequence/sequence_swap.cpp). A Vector cannot be written in a group, so the only safe form is a rearrange(), which copies the whole vector.

**Fix.** Both objects are saved as a group, with the headers that show them. Lists, queues and swaps with an unflushed element had the same fault. See [the decision](../whole-swaps.md).

**Test.** `SwapCrashTest`, `UnsafeSwapTest`.

**Cost.** A swap copies both chunks, and has a group's limits in a full pool and in an outage. One between heaps throws, as does one of very large elements outside a single sequence.

**Tried and failed.** Nothing.
