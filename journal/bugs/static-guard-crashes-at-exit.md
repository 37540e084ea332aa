# A static guard crashes at exit

**Found by** an independent, model-run test of the fixes to the runtime.

**How it showed.** A write guard in a static object crashes the program at exit, before its last flush.

**Cause.** exit deletes the thread's Scheduler and its PinTable before static objects (src/base/per_thread.hpp:16).
Space::end_write (src/runtime/heap/space_change.cpp:333) then uses the freed table.

**Fix.** A thread's pin table outlives the thread's objects if it still holds anything, and so do the open claims of a guard
on owning fields. Nothing tells a static guard from one on an abandoned stack, so these pins stay valid, and are revoked only
when they are in someone's way (`abandoned_pins.hpp`). A static heap that ends under one is left open for the last flush.

**Test.** `ExitHandlerTest.EndsStaticGuardsAndPassesThoseThatNeverEnd` and `AStaticHeapIsSavedThoughTheProgramFails`.

**Cost.** One more test when a counted pin ends.

**Tried and failed.** Nothing was built for releasing every pin at once: a static destructor may still write through its guard.
