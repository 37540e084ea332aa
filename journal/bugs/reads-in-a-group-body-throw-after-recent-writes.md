# Reads in a group body throw after recent writes

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** In a group's body, `Cache::size()` and a query of a vector throw `UsageError` while earlier writes are pending.

**Cause,** from reading. Both finish those earlier writes on the caller's thread: `settled()` in src/containers/cache_core.cpp, and `settled_size()` in include/farheap/vector.hpp.

**Fix.** None yet. One to try: Settle through `GroupHooks::step_out`, as `CoreSpace::save_all` does (src/runtime/heap/space.cpp:178).

**Test.** `tests/known_bugs/reads-in-a-group-body-throw-after-recent-writes`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
