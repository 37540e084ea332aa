# Erasing spilled values sold RAM that was not there

**Found by** an independent, model-run test of the fixes for flash.

**How it showed.** A program erased spilled values and put values over 1 MiB under new keys. Its flush threw `Unavailable`.

**Cause,** from reading. An erasure earns credit, though it frees only flash. The fix for [values that grow](values-that-grow-past-1-mib-are-never-saved.md) had covered only overwrites.

**Fix.** One rule replaces that: no credit is earned or given back that the memory could not hold.

**Test.** `ShortMemory.CreditThatSpilledValuesGiveBackBuysNoMoreThanTheMemoryHolds`.

**Cost.** None.
