# Large write on slow link never saves

**Found by** an independent, model-run test of replication.

**How it showed.** Traffic to the servers is limited to 100 Mbit/s, with no loss. Two copies of one 64 MiB value need 11
s, but they are never saved: the owner counts bytes that arrive as progress, and not bytes that it sends. So it reports
servers that are busy receiving its frame, the leader ousts them after 2 s, and the upload starts over, for ever. The
pool is DEGRADED meanwhile.

**Cause**, with lines as in 0.3.0: src/client/server_links.cpp:129 and :348, and the redial after 10 s (:23).

**Fix.** None yet.

**Test.** `tests/known_bugs/large-write-on-slow-link-never-saves`, which is expected to fail.
