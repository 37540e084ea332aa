# Move copies a corrupt value and drops the sound one

**Found by** an independent, model-run test of replication.

**How it showed.** A value has one flipped bit on the copy that reads do not prefer, so nothing has noticed. A planned
move (SIGTERM, drain, rebalance, widening) always pulls from that copy, checks no checksum, and then drops the sound
one. Both copies are now corrupt: DataLost for good, with no server dead and status "healthy".

**Cause**, with lines as in 0.3.0: src/server/replica/walk_jobs.cpp:104 and page_merger.cpp:37 never call is_sound();
src/coordinator/spans.cpp:96 picks the source.

**Fix.** None yet.

**Test.** `tests/known_bugs/move-copies-a-corrupt-value-and-drops-the-sound-one`, which is expected to fail.
