# A visit blocks behind another loop's dropped write

**Found by** an independent, model-run test of 9becea01, which orders a thread's later calls after its dropped writes. No release had it.

**How it showed.** With the servers paused, a thread dropped an `erase` of a remote key on one `Loop`, and visited that key through another with a deadline of 5 ms. `try_visit` blocked for the heap's whole timeout.

**Cause.** `Batches::start` awaits dropped writes in the caller, and exempts only those of its own loop.

**Fix.** None yet. One to try: leave such a visit to a straggler that awaits the write, or give a thread's loops one `KeyLines`.

**Test.** `tests/known_bugs/visit-blocks-behind-another-loops-dropped-write`, which is expected to fail.
