# Drain stalls while another server is stopped

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A drain stops part-way, with no reason given, while another server is awaited.

**Cause,** from reading. No member pulls while a server is awaited (src/coordinator/repair/shard_review.cpp:383-386), and a shard with a filling member is never moved (shard_review.cpp:39). A drain is not among the reasons to end that wait (catch_up.cpp:55-72).

**Fix.** A shard with a draining member waits for no absent server.

**Test.** `CatchUp.ADrainDoesNotWaitForAStoppedTwin`.

**Cost.** Those shards are copied whole.

**Tried and failed.** Nothing.
