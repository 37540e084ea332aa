# Values that grew past 1 MiB were never saved

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Values of 1,040,000 B were overwritten with 1,050,000 B. The puts returned, and every flush threw `Unavailable`.

**Cause,** from reading. An owner pays for all of a write that grows, and gets back what it replaced. Here that was on flash, so each megabyte of credit was spent again and again on RAM that cannot spill.

**Fix.** No credit is given back that the memory could not hold. A first fix, for overwrites alone, [missed erasures](erasing-spilled-values-sells-ram-that-is-not-there.md).

**Test.** `ShortMemory.CreditThatSpilledValuesGiveBackBuysNoMoreThanTheMemoryHolds`.

**Cost.** None.
