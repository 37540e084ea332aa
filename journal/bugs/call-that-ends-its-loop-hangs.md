# Call that ends its loop hangs

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A call that destroys its `Loop` waits for ever.

**Cause.** ~Loop waits for all its calls, and so for its own caller (src/runtime/pipeline/loop_driver.cpp).

**Fix.** The destructor waits only for the other calls, and the thread keeps the loop's state until the closing one has ended. A loop's pipelines no longer run tasks, so a call can destroy them too.

**Test.** `SelfWaitTest.ACallMayDestroyItsLoopAndItsPipelines`.

**Cost.** The thread keeps the descriptor of its last such loop until it ends.

**Tried and failed.** Nothing.
