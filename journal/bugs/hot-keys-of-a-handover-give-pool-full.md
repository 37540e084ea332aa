# Hot keys of a handover give pool full

**Found by** an independent, model-run test of the core.

**How it showed.** At 80% of a quota, a handover's hot keys take the rest, and the owner's puts throw `PoolFull` until it ends.

**Cause,** from reading: `write_hot_keys` stops only at `PoolFull`, and nothing gives the hints up for a real write (src/runtime/api/hot_keys.cpp, `write_ended_pages`).

**Fix.** None yet. One to try: Forget the hot keys when writing them, or any other write, meets `PoolFull`.

**Test.** `tests/known_bugs/hot-keys-of-a-handover-give-pool-full`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
