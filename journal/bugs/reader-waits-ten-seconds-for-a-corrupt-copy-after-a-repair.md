# Reader waits ten seconds for a corrupt copy after a repair

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** After a repair, a reader of a published heap can wait 10 s for a value that is corrupt on one server.

**Promise.** B6 and CORE-17 (under one failure, or another after the repair has ended, a miss takes under 5 s), CORE-19 (one
corrupt copy is mended unseen), PUBP-1 (failover and repair work for a published heap as for any).
A server dies, the repair ends, and the pool is healthy. Values then go bad on one server. A published heap's reader
waits for them until 10 s after the failover, though the new copy is complete and sound. A new reader gets them at once.
With FAULT=pause the first server is only paused, with the same result.

**Cause.** The leader sends a reader nothing unasked, so it keeps the record from the repair's start until its next renewal
(src/client/reader_lease.cpp, ReaderLease::advance). ShardRequests::pursue (src/client/shard_requests.cpp) takes that
record's word that the corrupt copy is the only complete one, and waits for a newer record without asking for one.
The control waits 11 s before the values go bad, so that the reader has renewed its lease.

**A fix to try.** set record_is_stale whenever a request waits because every complete copy is shunned.

**Fix.** None yet.

**Test.** `tests/known_bugs/reader-waits-ten-seconds-for-a-corrupt-copy-after-a-repair`, which is expected to fail.
