# A dropped `Operation` cancelled its put

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** `last = loop.put(...)` in a loop made only the last put, and `loop.put(...).when_done(f)` made none.

**Cause.** The destructor ended every operation as its deadline would.

**Fix.** A dropped write or call goes on, a later `Loop::flush` waits for dropped writes, and their failures are reported. `cancel()` has the old meaning. `when_done` on a temporary does not compile. [The decision](../unseen-failures.md) has the rule.

**Test.** `LoopWritesTest.ADropped*`.

**Cost.** A program that cancelled by dropping must call `cancel()`.

**Tried and failed.** Nothing.
