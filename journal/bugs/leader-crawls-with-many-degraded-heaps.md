# A leader crawled with many degraded heaps

**Found by** `LostSettings.AJournalThatComesBackUndoesNoLaterWrite`, under ThreadSanitizer on a loaded machine.

**How it showed.** With 73 heaps and over 3,000 degraded shards, each open took over 2 s, and the repair did not end within the test's 60 s.
The coordinator used a whole core.

**Cause.** For each shard that it reviewed, the leader read all of a server's fill reports, so a review took time in the square of their number.

**Fix.** It sorts each heartbeat's reports, and looks a shard's up.

**Test.** That one, unchanged. Under ThreadSanitizer it took 207 s before and 64 s after, in one run each on a busy machine. No test asserts the time.

**Cost.** A second copy of each server's reports.

**Tried and failed.** Nothing.

**What remains.** Four times a second, each server reports every fill and doubted copy, and the leader reviews every degraded heap. That is linear, but under ThreadSanitizer these 73 heaps took 45% of a core in the leader, and 32% and 40% in two servers' control threads. On a machine two to three times slower the test ran out of its 600 s, and on two or three busy cores here an open timed out, in both of two runs. It was no deadlock. Reports of only what has changed would need a new protocol, and were not tried. So sanitized builds of `LostSettings` now have 12 shards in a heap, and others still have 64. The test then took 54 s on one core, and passed in 237 s on about 0.4 of one.
