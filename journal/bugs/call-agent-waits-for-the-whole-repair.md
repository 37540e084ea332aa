# Call agent waits for the whole repair

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A call throws after 30 s, though the same call then returns at once. A delay between servers slows the repair.

**Cause,** from reading. src/client/shard_requests.cpp:170.

**Fix.** None yet. One to try: Send it again, as a new call would be.

**Test.** `tests/known_bugs/call-agent-waits-for-the-whole-repair`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
