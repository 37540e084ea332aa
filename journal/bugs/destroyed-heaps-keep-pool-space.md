# Destroyed heaps keep pool space

**Found by** an independent, model-run test of the control plane.

**How it showed.** Jobs make a scratch heap, store one entry, and destroy it, 1,000 times in all. The pool then has no
heap, but counts tens of MiB on each server as used, for good, and refuses a heap that fitted before.

**Cause**, with lines as in 0.3.0: src/server/replica/holdings.cpp:9,52-65 keeps the last 1,000 dropped heaps with all
their shards' state, still charged to the budget (heap_copy.cpp:17), and the ledger reports that as used.

**Fix.** A server replaces a destroyed heap's state with its last record, which has no shards. It still refuses older
records and the old owner.

**Test.** `Bound.ADestroyedHeapLeavesOnlyItsRecord`.

**Cost.** None. The last 1,000 take 3 KiB each.

**Tried and failed.** Nothing.
