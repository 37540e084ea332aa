# Node with an old file takes a retired key

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A node that starts with an old secret file accepts a retired key, which then fetches values.

**Cause,** from reading. A server does not say its step when it joins, and the leader keeps none (src/server/server.cpp:150; src/coordinator/roster.cpp:97).

**Fix.** None yet. One to try: Keep the rotation's step in etcd, and refuse to serve when behind.

**Test.** `tests/known_bugs/node-with-an-old-file-takes-a-retired-key`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
