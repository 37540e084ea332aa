# Reads in a group body throw after recent writes

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** In a group's body, `Cache::size()` and a query of a vector throw `UsageError` while earlier writes are pending.

**Cause.** Both finish those earlier writes on the caller's thread: `settled()` in src/containers/cache/cache_core.cpp, and `settled_size()` in include/farheap/vector.hpp.

**Fix.** Both step out of the group to finish those writes.

**Test.** `ReadInGroupTest.FinishesEarlierWritesOfWhatNoGroupWrites`.

**Cost.** The group lets go of its objects meanwhile.

**Tried and failed.** Nothing.
