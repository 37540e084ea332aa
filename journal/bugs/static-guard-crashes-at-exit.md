# A static guard crashes at exit

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** A write guard in a static object crashes the program at exit, before its last flush.

**Cause.** exit deletes the thread's Scheduler and its PinTable before static objects (src/base/per_thread.hpp:16).
Space::end_write (src/runtime/heap/space_change.cpp:333) then uses the freed table.

**Fix.** None yet.

**Test.** `tests/known_bugs/static-guard-crashes-at-exit`, which is expected to fail.
