# Put after clear is lost under read guard

**Found by** an independent, model-run test of the runtime.

**How it showed.** A put that begins after another thread's clear() has returned is silently lost, even through a flush,
if its thread still holds a READ guard on that key from before the clear. (The guide says that what a guard changes is
cleared too, but this guard changes nothing, and the put is a later call of its own.)

**Cause**, with lines as in 0.3.0: try_pin lets a new write lock the stale entry because the caller holds it
(src/runtime/heap/space_pin.cpp:37), and the outbox discards copies of stale entries (src/runtime/write_back/outbox.cpp,
append).

**Fix.** A write never takes a stale entry. If its own thread's read guard keeps that entry in place, the entry becomes
the key's current, absent one, with its bytes left for the guard (`Space::try_renew`). Every write goes through that
step, so `update`, `store` and batch callbacks are covered.

**Test.** `ClearAtAnySizeTest.ALaterWriteIsKeptThoughItsThreadHasAReadGuardFromBefore`.

**Cost.** None.

**Tried and failed.** Nothing.
