# An untaken `Fenced` error let a process exit with 0

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** A fenced service ended with one read or call whose result it never took. An earlier put was lost with no message.

**Cause.** `Fenced` counted as told once it was thrown, even into the library's own `catch`.

**Fix.** A batch or call that ends with such an error untaken is reported, even if it only read. [The decision](../unseen-failures.md) has the rule.

**Test.** `UnseenFailureTest.ADroppedReadDoesNotHideATakeover`.

**Cost.** A fenced process that drops a read has status 74 even if it had nothing unsaved.

**Tried and failed.** Nothing.
