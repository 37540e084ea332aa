# Large write on slow link never saves

**Found by** an independent, model-run test of replication.

**How it showed.** Traffic to the servers is limited to 100 Mbit/s, with no loss. Two copies of one 64 MiB value need 11
s, but they are never saved: the owner counts bytes that arrive as progress, and not bytes that it sends. So it reports
servers that are busy receiving its frame, the leader ousts them after 2 s, and the upload starts over, for ever. The
pool is DEGRADED meanwhile.

**Cause**, with lines as in 0.3.0: src/client/server_links.cpp:129 and :348, and the redial after 10 s (:23).

**Fix.** Bytes that the server's host acknowledges are a sign of life, while they belong to the next request that it must answer.
Later ones are not, since a stopped server's kernel takes those too. A fill, and a read through a filling member, likewise
count a page's bytes as they arrive.

**Test.** `SlowUpload.*` and `Repair.WaitsForAPageWhoseBytesKeepComing`.

**Cost.** A system call for each look at a server that is 25 ms overdue. One that stops in the middle of a 64 MiB frame is
reported up to 1.3 s later.

**Tried and failed.** Nothing.
