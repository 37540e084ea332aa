# A swap out of a rearrange loses an element

**Found by** an independent, model-run test of the client library.

**How it showed.** Inside `a.rearrange()`, `swap(a[0], b[0])` was accepted. After a crash or an exception both held `a`'s element.

**Cause.** The undo restores only its own sequence, and only elements with owning fields were refused.

**Fix.** Such a swap throws `UsageError` for every type, if the other sequence is a root. A temporary may serve as scratch space, as a local variable may.

**Test.** `SwapBetweenSequencesTest.NoneWithAnotherRootInsideARearrange`.

**Cost.** A program that did this must swap outside the `rearrange`.

**Tried and failed.** Nothing else was tried.
