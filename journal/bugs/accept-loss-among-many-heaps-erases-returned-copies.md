# `accept-loss` among many heaps erased returned copies

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** With 800 closed heaps, two forgotten servers returned. `accept-loss` a second later erased their sound copies.

**Cause.** The command first reviews its heap. Since the fix for thousands of heaps, that review was put off while over 256 were due.

**Fix.** That heap is reviewed at once.

**Test.** `StuckPool.AcceptLossSeesReturnedServersAmongACrowdOfClosedHeaps`.

**Cost.** None.

**Tried and failed.** Nothing.
