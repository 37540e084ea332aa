# Callers in line wait many timeouts

**Found by** an independent, model-run test of the runtime.

**How it showed.** With the pool paused, N threads that call size(), start a loop, open a root or make their first
object throw one after another, a whole timeout apart. The 16th waits 16 timeouts: 8 minutes by default.

**Cause**, with lines as in 0.3.0: each waits with no deadline for a Mutex that is held across the wait for the pool,
and then starts a timeout of its own: save_all_mutex_ (src/runtime/heap/space.cpp, save_all), roots_mutex_ and
ids_mutex_ (src/runtime/heap/catalog.cpp, open_root and reserve_ids).

**Fix.** A lock that may be held across a wait for the pool is taken with `OpenHeap::lock_in_line`, which is itself a
wait for the pool. The caller's next wait goes on from the time that it spent in line. That covers counts and loops,
roots, IDs, the first group, and the opening of sequences, lists and caches.

**Test.** `CallersInLine.DoNotAddUpTheirTimeouts`.

**Cost.** None.

**Tried and failed.** Nothing.
