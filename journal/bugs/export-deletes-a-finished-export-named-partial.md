# An export deletes a finished export named FILE.partial

**Found by** an independent, model-run test.

**How it showed.** An export to `orders` deleted an earlier one named `orders.partial`.

**Cause.** Any unlocked file of that name was taken for a killed export's.

**Fix.** An unfinished export is named `FILE.farheap-partial`, and no finished one may be.

**Test.** `ExportFile.NeverTakesAFinishedOneForALeftover`.

**Cost.** What a killed export of 0.7 has left must be removed by hand.
