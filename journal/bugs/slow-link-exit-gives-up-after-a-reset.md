# An exit on a slow link gives up after a reset

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A program with a timeout of 2 s puts 6 MB over a link of 16 Mbit/s and returns from `main`. Its connections are reset once. It dials again and sends at the full rate, but exits with status 74, and the value is not saved. 0.3.0 gives up even without the reset.

**Cause.** From the code: `ShardStream::awaits_only` counts no progress while a copy has a backoff. A broken link sets one, and only the answer to the whole frame clears it.

**Fix.** None. No fix has been tried.

**Test.** `tests/known_bugs/slow-link-exit-gives-up-after-a-reset`, which is expected to fail.
