# Copy with no room for its twins tail never passes

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A small, 80% full server loses power 2 s before a larger twin, under overwrites. Its copies never pass, and the heaps do not open.

**Cause,** from reading. To pass, a copy must merge its twin's unsaved tail (src/server/replica/copy_check.cpp:76-98), and keep the old values too (src/server/replica/shard_copy.cpp:420-426). A merge that lacks room is only tried again (src/server/replica/comparer.cpp:169-172), and just an owner could shorten the tail.

**Fix.** None yet. One to try: Refill such a copy, or let a new owner level without it.

**Test.** `tests/known_bugs/copy-with-no-room-for-its-twins-tail-never-passes`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
