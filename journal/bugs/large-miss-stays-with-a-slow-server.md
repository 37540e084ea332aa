# Large miss stays with a slow server

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One idle server sends at 10 Mbit/s. Misses of 16 MiB values take 14 s, or throw `Unavailable` at 30 s, beside a sound copy. The server is never replaced, and the status is healthy.

**Cause.** Any byte that arrives makes a server responsive (src/client/server_links.cpp:146), so the other copy is not asked (shard_requests.cpp:71). Messages over 1 MiB are never timed (server_links.cpp:262), so it is never reported.

**Fix.** `DownloadRate` measures each server's long answers. One that has been arriving for a second at under 16 MiB/s *crawls*, and the other copy is asked too, unless it is known to be about as slow.
A server that crawls while another is eight times faster is reported as slow. In the script, the longest miss then took 1.2 s.

**Test.** `SlowRead.*`. The first failed before.

**Cost.** On a slow link of the program's own, a second answer shares the link for a second, once a minute for each server, before its link is hung up. It runs to its end if that link has other requests.
An overtaken read has two answers in memory.

**Weighed, and not built.** Asking the other copy after a fixed time would halve every large read's rate on such a link.
