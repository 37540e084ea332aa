# Large miss fails while saving stalls

**Found by** an independent, model-run test of the core.

**How it showed.** One server of two dies, and the program's writes fill its budget of 64 MiB. A saved value of 1 MiB,
which the other server holds, then cannot be read until saving resumes: get() throws Unavailable at the timeout.

**Cause**, with lines as in 0.3.0: the reserve for misses is a 256th of the budget, or four segments
(src/runtime/memory/log.cpp:48), and dirty objects may take all the rest. A larger value waits for room in
src/runtime/heap/fetcher_stream.cpp:79.

**Fix.** None yet.

**Test.** `tests/known_bugs/large-miss-fails-while-saving-stalls`, which is expected to fail.
