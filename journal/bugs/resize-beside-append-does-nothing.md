# A `resize` beside an `append` did nothing

**Found by** the [program simulator](../program-simulator.md), in about one seed of 1,500.

**How it showed.** No fault is needed. One thread's `resize(14)` of a shorter vector returned, beside another's `append` or larger `resize`. The vector
then had more than 14 elements and none of the first call's, which neither order of the two calls gives.

**Cause.** `resize` first cut, if the vector was longer, and then grew it, if it was shorter. It held no lock in between, so it could find neither.

**Fix.** Growth says when it finds the vector longer, and `resize` then starts again.

**Test.** `WholeCallsTest.GrowthThatAnAppendOvertakesStillEndsAtItsSize`.

**Cost.** None.

**Tried and failed.** Nothing.
