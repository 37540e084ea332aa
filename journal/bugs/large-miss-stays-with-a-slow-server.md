# Large miss stays with a slow server

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One idle server sends at 10 Mbit/s. Misses of 16 MiB values take 14 s, or throw `Unavailable` at 30 s, beside a sound copy. The server is never replaced, and the status is healthy.

**Cause,** from reading. Any byte that arrives makes a server responsive (src/client/server_links.cpp:146), so the other copy is not asked (shard_requests.cpp:71). Messages over 1 MiB are never timed (server_links.cpp:262), so it is never reported.

**Fix.** None yet. One to try: Hedge by rate, and time large messages by their bytes.

**Test.** `tests/known_bugs/large-miss-stays-with-a-slow-server`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
