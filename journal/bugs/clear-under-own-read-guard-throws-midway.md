# Clear under own read guard throws midway

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** clear() is called while the caller holds a read guard on one entry. It erases part of the map, and
then throws UsageError about an object that "cannot change size", advising update(). The map stays partly cleared, and a
flush saves that. No document forbids the call, or says that a HashMap's clear() may be left part done.

**Cause**, with lines as in 0.3.0: can_drop() is false under the caller's guard, so erase_each goes key by key until it
meets that entry (src/runtime/heap/space_clear.cpp:36,56,69-74).

**Fix.** `clear` has one meaning at any size: all entries go at one instant. It is a drop, or, where a small resident
map can be locked whole with no wait, an erasure of all under the `ChangeGate`. A drop now works under the caller's own
guards. Drops of one container that are still unsaved share one record, so many of them do not queue a round trip each.

**Test.** `ClearAtAnySizeTest.WorksUnderTheCallersOwnGuards` and `ManyUnderAGuardNeedNoPool`.

**Cost.** A small map that has a guard is dropped, which holds the heap's other saves for a round trip.

**Tried and failed.** Nothing.
