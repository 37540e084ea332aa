# An exit after a read through a write guard loses a put

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** `exit(0)` under a write guard that was only read through loses that key's unflushed put. The status
is 74.

**Cause.** a WriteGuard has no const access, and each * or -> calls WritePin::bytes(), which marks a change
(include/farheap/guards.hpp, operator*; include/farheap/pin.hpp:97). The guide may be the thing to correct.

**Fix.** A write guard copies a value of up to 4 KiB before it first gives it out or assigns to it, and the exit restores
that. So the earlier put is saved, even if the guard has changed the value. Larger values were
[fixed later](exit-under-guard-on-large-value-loses-put.md).

**Test.** `ExitUnderGuardTest.SavesEveryFinishedWriteAndNoOther`, with a guard that is read through, changed and assigned.

**Cost.** That copy, once for each write guard. `update`, `put` and the containers make none.

**Tried and failed.** Nothing.
