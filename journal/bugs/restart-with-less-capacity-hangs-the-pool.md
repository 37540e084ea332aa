# Restart with less capacity hangs the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A server with 500 MiB restarts with 128 MiB. It passes its bound (513 of 420 MiB), and not even a `clear` is saved. A third server with room avoids the hang.

**Cause,** from reading. Nothing compares what is loaded with the capacity (src/server/server.cpp:189-213). Past its budget, a server ignores a new heap's record (src/server/replica/holdings.cpp:39) and refuses writes (shard_copy.cpp:222, 246).

**Fix.** None yet. One to try: Refuse to start, and name the capacity needed.

**Test.** `tests/known_bugs/restart-with-less-capacity-hangs-the-pool`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
