# Open root waits for another threads miss

**Found by** an independent, model-run test of the runtime.

**How it showed.** heap.root("hot").get(1), which needs nothing from the pool, waits for as long as another thread's
miss on a different root does: up to the timeout, for each such thread.

**Cause**, with lines as in 0.3.0: Catalog::open_root (src/runtime/heap/catalog.cpp:199) holds roots_mutex_ across its
reads and writes of the pool, and a root that is already open needs the same lock.

**Fix.** Each root's name has a lock of its own (`NameLocks`).

**Test.** `Waits.AnOpenRootIsHadWhileAnotherIsBeingFetched`.

**Cost.** Two small allocations in each `root()`.

**Tried and failed.** A path with no lock for roots that exist was considered. It could see a migration's new name
before the rename had ended.
