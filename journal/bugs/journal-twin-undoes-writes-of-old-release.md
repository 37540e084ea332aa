# A journal's twin undid writes of 0.3.0

**Found by** an independent, model-run test of the mirrors and twins. The twins caused it.

**How it showed.** A program crashed in a group, and a shard was lost. 0.3.0 then overwrote the group's keys. The next newer opening
redid the journal over 67 of 331 flushed writes.

**Cause.** 0.3.0 knows nothing of twins, so it saw no journal and erased none.

**Fix, in part.** A heap becomes format 4 before its first journal, which is meant to make 0.3.0 refuse it.

**Test.** `GroupCrashTest.OnlyAHeapThatHasUsedAGroupKeepsOlderLibrariesOut`.

**Cost.** A heap that has used a group, as an `OrderedMap`'s split does, cannot go back to 0.3.0.

**Still open.** That was not enough: the script then undid 18 of 126 flushed writes, in 2 heaps. 0.3.0 knows no mirrors, so it
probably opens a heap whose format record is in a lost shard; this is not confirmed. `tests/known_bugs/journal-twin-undoes-writes-of-old-release`
is expected to fail, and needs `PREV_PREFIX`.
