# Recipe for old rows drops new ones

**Found by** an independent, model-run test of the library's calls.

**How it showed.** One late event made the manual's recipe drop all 900 new rows.

**Cause.** It dropped up to the last old row.

**Fix.** It drops up to the first row that is not old, or to the end as it was before the query.

**Test.** `UnfitValuesTest.DroppingOldRowsKeepsTheNewOnesBeforeALateEvent` runs a copy of the recipe.

**Cost.** A late event stays until the rows before it go.

**Tried and failed.** Nothing.
