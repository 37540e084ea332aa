# An exit in a clear, beside a guard, never ended

**Found by** an independent, model-run test of [the fix that finishes a clear at the exit](exit-leaves-owning-map-part-cleared.md), which caused it. No release has it.

**How it showed.** One thread kept a read guard on an entry of a map with owning values, and `exit(0)` cut short a task's `clear` of that map.
While another thread wrote, the exit never ended. Otherwise it ended with status 74, and lost a push to another container.

**Cause.** The exit hands the clear to a background task, which waited for the guard. The exit watched only the barrier's waits for guards,
and after a timeout it skipped the flush. The fix's test showed a third cause: a static `Heap`'s destructor waited for that task for ever.

**Fix.** Each such clear shows its waits for guards, so the wait for it ends at the timeout. The exit then flushes everything else, and
its status is 74, since the map is part cleared. A task of the library's stops waiting for a pin once its heap has closed.

**Test.** `InterruptedClear.ThatAGuardHoldsUpFailsTheExitButLosesNoOtherWrite`.

**Cost.** Such an exit takes the heap's timeout.
