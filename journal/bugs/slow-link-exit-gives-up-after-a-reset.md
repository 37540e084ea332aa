# An exit on a slow link gives up after a reset

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A program with a timeout of 2 s puts 6 MB over a link of 16 Mbit/s and returns from `main`. Its connections are reset once. It dials again and sends at the full rate, but exits with status 74, and the value is not saved. 0.3.0 gives up even without the reset.

**Cause.** `ShardStream::awaits_only` counted no progress while a copy had a backoff. A broken link set one, as did a single
refusal, and only the answer to the whole frame cleared it.

**Fix.** A copy's bytes count as progress through four refusals or broken links in a row. Each sends the frame again from its
start, so with no such bound a link that always breaks sooner would keep an exit waiting for ever.

**Test.** `SlowSave.IsProgressAfterAResetButNotAfterEndlessOnes`. It fails with the old rule, and with no bound.

**Cost.** A wait for a write that is always refused ends later, by the time that four more attempts take.

**Tried and failed.** Nothing.
