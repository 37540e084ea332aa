# `store` of a value of another type stored garbage

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** `p.store(7)` on a `Ptr<long>` saved whatever was on the stack.

**Cause.** The conversion made a temporary, and the view of its bytes was used in the next statement.

**Fix.** It is used in the same expression. Every other use of `Stored::bytes` was read: each is given a value of the
stored type, or ends within its expression.

**Test.** `ElementRefTest.AStoreConvertsItsArgument`.

**Cost.** None.

**Tried and failed.** Nothing.
