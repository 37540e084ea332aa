# Large miss fails while saving stalls

**Found by** an independent, model-run test of the core.

**How it showed.** One server of two dies, and the program's writes fill its budget of 64 MiB. A saved value of 1 MiB,
which the other server holds, then cannot be read until saving resumes: get() throws Unavailable at the timeout.

**Cause**, with lines as in 0.3.0: the reserve for misses is a 256th of the budget, or four segments
(src/runtime/memory/log.cpp:48), and dirty objects may take all the rest. A larger value waits for room in
src/runtime/heap/fetcher_stream.cpp:79.

**Fix.** A miss that has waited 250 ms for unsaved objects to leave may go past the budget by an eighth of it, or 4 MiB,
buffers included. That is the margin that a default budget leaves. The value lies in the reserve's queue, so the next
miss takes its place.

**Test.** `LocalLimits.LargeValuesCanBeReadWhileUnsavedObjectsFillTheBudget`.

**Cost.** A value passes through two buffers, so this serves values up to a third of that margin. A larger one still
throws `Unavailable` while unsaved objects fill the budget.

**Tried and failed.** Nothing was built for larger values. Unsaved objects cannot be dropped, and a heap does not record
its largest value, so room for any value would have to be kept free for good: 192 MiB.
