# `loop.put(m, o.id, std::move(o))` stored an empty key

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** Every order went under the empty key.

**Cause.** Both parameters were taken by value, and GCC makes the last one first.

**Fix.** They are references, and the key is copied first.

**Test.** `LoopWritesTest.TheKeyIsReadBeforeTheValueIsMoved`, which shows it only with GCC.

**Cost.** A key that is passed as a temporary is copied and not moved.

**Tried and failed.** Nothing.
