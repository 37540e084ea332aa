# Restored cache miscounts for good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A program crashes, runs again, and closes cleanly before its Cache has been recounted. The heap is
exported and imported. In the copy, thousands of entries are never counted and others twice. clear() leaves the former
readable, so stale values are served, and nothing ever evicts them. Erasing them takes the totals below zero, and a put
then never returns.

**Cause**, with lines as in 0.3.0: the summary keeps the recount's place as a key hash
(src/containers/cache/second_chance.cpp:86 and :92-95; src/containers/cache/cache_recount.cpp:33-36). Hashes are seeded with the
heap's ID (src/protocol/object.hpp:24), which an import changes.

**Fix.** The recount's progress is stored with the heap's ID, and a heap with another ID counts afresh. Progress that
0.3.0 stored has no ID, so it is trusted only in a heap that was never imported.

**Test.** `CacheRecountTest.StartsAgainInAnImportedCopy`.

**Cost.** An imported cache repeats the part of the recount that was done.

## A recount that 0.3.0 had already ended

Its wrong totals looked like any exact summary. The real 0.3.0 counted 301 entries of 300, and so did 0.4.0 after it.

**Fix.** Every summary now ends in a word that says whose recount is under way, or that none is. One without it is trusted only in a heap that
was never imported. Totals below zero are not taken as a guess of the size.

**Test.** `OldData.ACacheThatAnImportMiscountedIsCountedAgain`, on an export that 0.3.0 wrote.

**Cost.** An imported cache of an earlier release is counted once, in the course of its use, and forgets its order of eviction. So is any
cache each time that 0.4 opens it after this release. A summary takes 32 B more.

**Tried and failed.** Nothing.
