# CSV round trip adds apostrophes

**Found by** an independent, model-run test of the library's calls.

**How it showed.** `+14155550123` came back as `'+14155550123`.

**Cause.** `guard_formulas` was on for writing and off for reading.

**Fix.** The writer quotes each guarded cell, and by default the reader removes a guard only inside quotes. So most
apostrophes in other programs' files stay.

**Test.** `CsvRoundTripTest.RandomFramesReadBackIntoANewFrameOrNameTheirOption`.

**Cost.** Another program's `"'-5"` loses its apostrophe unless `guard_formulas` is false.

**Tried and failed.** Nothing.

**Since 0.6.0.** By [the rule for doubts](../csv-doubts.md), no guard is added or removed unless `guard_formulas` is set.
