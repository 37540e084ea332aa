# An exit after a read through a write guard loses a put

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** `exit(0)` under a write guard that was only read through loses that key's unflushed put. The status
is 74.

**Cause.** a WriteGuard has no const access, and each * or -> calls WritePin::bytes(), which marks a change
(include/farheap/guards.hpp, operator*; include/farheap/pin.hpp:97). The guide may be the thing to correct.

**Fix.** None yet.

**Test.** `tests/known_bugs/exit-after-reading-through-write-guard-loses-put`, which is expected to fail.
