# Cleared entries return while a server is cut off

**Found by** an independent, model-run test of the core.

**How it showed.** With one server of four cut off for 2 s, a dirty budget and 48 threads, thousands of lookups gave values from before a `clear()`. Entries that were then updated were back for good.

**Cause,** seen in a debugger by that test. Until the pool has the drop, a miss is answered "absent" on the spot. If that answer found no room for 50 ms, `Fetcher::give_up_on` read the key over a stream, and the pool still had the old value. The check at its arrival asked only whether the fetch had begun after the clear, and not whether the pool had heard of the clear by then. A scan did ask that, in its own copy of the check.

**Fix.** A fetch that was ruled out keeps its answer and waits for room. `read_stream` asserts that it sends none. Every miss under an unsaved drop is ruled out, and `is_fresh` refuses whatever the pool answered before it had every drop. See [one test of freshness](../one-test-of-freshness.md).

**Test.** `Freshness.*` and `UnsavedClearTest.*`. Without the fix the first always fails, and the second failed in seven runs of eight. The script held in three runs of three.

**Cost.** None on a hit. A miss reads three more words of one cache line.
