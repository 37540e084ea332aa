# Restored cache miscounts for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A program crashes, runs again, and closes cleanly before its Cache has been recounted. The heap is
exported and imported. In the copy, thousands of entries are never counted and others twice. clear() leaves the former
readable, so stale values are served, and nothing ever evicts them. Erasing them takes the totals below zero, and a put
then never returns.

**Cause**, with lines as in 0.3.0: the summary keeps the recount's place as a key hash
(src/containers/second_chance.cpp:86 and :92-95; src/containers/cache_recount.cpp:33-36). Hashes are seeded with the
heap's ID (src/protocol/object.hpp:24), which an import changes.

**Fix.** None yet.

**Test.** `tests/known_bugs/restored-cache-miscounts-for-good`, which is expected to fail.
