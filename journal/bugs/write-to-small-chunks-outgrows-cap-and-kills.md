# Write to small chunks outgrows cap and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `write()` of 72 MiB to a `Vector<uint64_t, 64>`, with a budget of 192 MiB, is killed at 300 MiB.

**Cause,** from reading. try_pin_run (src/containers/sequence_runs.cpp:79-97) weighs only the chunks' bytes. It then makes a list entry, a WritePin and a pin-table slot for each chunk, all outside the budget, which take more than the chunks do.

**Fix.** None yet. One to try: Count each chunk's overhead, and charge it.

**Test.** `tests/known_bugs/write-to-small-chunks-outgrows-cap-and-kills`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
