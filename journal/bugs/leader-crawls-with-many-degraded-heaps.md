# A leader crawled with many degraded heaps

**Found by** `LostSettings.AJournalThatComesBackUndoesNoLaterWrite`, under ThreadSanitizer on a loaded machine.

**How it showed.** With 73 heaps and over 3,000 degraded shards, each open took over 2 s, and the repair did not end within the test's 60 s.
The coordinator used a whole core.

**Cause.** For each shard that it reviewed, the leader read all of a server's fill reports, so a review took time in the square of their number.

**Fix.** It sorts each heartbeat's reports, and looks a shard's up.

**Test.** That one, unchanged. Under ThreadSanitizer it took 207 s before and 64 s after, in one run each on a busy machine. No test asserts the time.

**Cost.** A second copy of each server's reports.

**Tried and failed.** Nothing.
