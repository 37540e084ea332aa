# A destructor whose flush fails cuts a cache's `clear` short

**Found by** [the program simulator](../release-check-0.7-program-seeds.md), in one of 2,000 seeds with `--exits`. By reading, 0.6.0 has it too.

**How it showed.** Every server is paused, and a `Heap` is destroyed while another thread is in `Cache::clear`. The last flush fails, and says that writes may be lost.
The `clear` then throws `UsageError`, which promises that nothing has changed. But its entries had already stopped showing to other threads.

**Cause.** A `clear` hides the entries at once, in memory, and erases them afterwards. `close()` waits for such a call, or leaves the heap open.
A destructor flushes before it drains [the gate](../one-gate.md), and if that flush fails it ends the heap with no drain.

**What is lost.** Nothing that was flushed and not cleared. In the seed and in the test, a restart has every flushed entry. By reading, if only some servers are out,
erasures on the others can be saved, as after a crash during a `clear`. Other calls of several steps can be cut short in the same way. Neither was tried.

**Fix.** Once it has hidden the entries, the `clear` returns, as it does in an outage. It counts among the writes that the destructor reports as perhaps lost.

**Test.** `LastFlush.OfADestructorThatFailsLetsAClearReturnOnceItHasTakenEffect`, which fails without the fix.

**Cost.** None.
