# A leader crawled with many degraded heaps

**Found by** `LostSettings.AJournalThatComesBackUndoesNoLaterWrite`, under ThreadSanitizer on a loaded machine.

**How it showed.** With 73 heaps and over 3,000 degraded shards, each open took over 2 s, and the repair did not end within the test's 60 s.
The coordinator used a whole core.

**Cause.** For each shard that it reviewed, the leader read all of a server's fill reports, so a review took time in the square of their number.

**Fix.** It sorts each heartbeat's reports, and looks a shard's up.

**Test.** That one, unchanged. Under ThreadSanitizer it took 207 s before and 64 s after, in one run each on a busy machine. No test asserts the time.

**Cost.** A second copy of each server's reports.

**Tried and failed.** The linear cost that was left made the same test run out of its 600 s on a machine two to three times slower. Sanitized builds of `LostSettings` were then given 12 shards in a heap in place of 64, and the test took 54 s on one core and 237 s on about 0.4 of one. That was taken back: the test was not wrong, it had shown a real overload, and a lighter workload only hid it. [The cost of waiting](../cost-of-waiting-repairs.md) has what was done instead, and what remains.
