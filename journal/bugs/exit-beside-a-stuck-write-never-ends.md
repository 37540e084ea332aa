# An exit beside a stuck write never ends

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** One thread stays in an `update`, and another goes on writing to a second map. No node fails. Both `flush()` and `exit()` are still waiting after five times the timeout. The exit does this in 0.3.0 too, and the flush has done so again since `7f2be3d`.

**Cause.** From the code: `OpenHeap::wait_patiently` takes any save of the heap for progress, even while the barrier waits only for a guard.

**Fix.** None. No fix has been tried.

**Test.** `tests/known_bugs/exit-beside-a-stuck-write-never-ends`, which is expected to fail.
