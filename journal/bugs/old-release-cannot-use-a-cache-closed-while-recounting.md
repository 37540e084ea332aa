# Old release cannot use a cache closed while recounting

**Found by** an independent, model-run test of backups and stored types.

**How it showed.** After a crash, a 0.3 program stores into a large Cache and closes cleanly before it has recounted it.
The operator goes back to the 0.2 build. The heap is still format 2, so 0.2 opens it, but put and size throw
TypeMismatch at every start.

**Cause**, with lines as in 0.3.0: src/containers/cache/second_chance.cpp:92-95 appends the recount's progress to the summary
"s" without raising the format.

**Fix.** The heap becomes format 3 before a summary with a recount's progress is saved, so 0.2 refuses it by name. The
format has a lock of its own, since a flush now takes it.

**Test.** `CacheRecountTest.SavingItsProgressRaisesTheFormat`.

**Cost.** After a flush in the middle of a recount, 0.2 cannot open the heap.

**Tried and failed.** Nothing.
