# Restored cache miscounts for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A program crashes, runs again, and closes cleanly before its Cache has been recounted. The heap is
exported and imported. In the copy, thousands of entries are never counted and others twice. clear() leaves the former
readable, so stale values are served, and nothing ever evicts them. Erasing them takes the totals below zero, and a put
then never returns.

**Cause**, with lines as in 0.3.0: the summary keeps the recount's place as a key hash
(src/containers/second_chance.cpp:86 and :92-95; src/containers/cache_recount.cpp:33-36). Hashes are seeded with the
heap's ID (src/protocol/object.hpp:24), which an import changes.

**Fix.** The recount's progress is stored with the heap's ID, and a heap with another ID counts afresh. Progress that
0.3.0 stored has no ID, so it is trusted only in a heap that was never imported.

**Test.** `CacheRecountTest.StartsAgainInAnImportedCopy`.

**Cost.** An imported cache repeats the part of the recount that was done. One whose recount 0.3.0 has already ended in
an imported heap keeps its wrong totals, and must be imported again.

**Tried and failed.** Nothing.
