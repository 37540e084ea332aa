# List has a size after its clear

**Found by** the program simulator, once another change had moved its schedule.

**How it showed.** Beside another thread's `clear()`, an update found its element gone, and `size()` then still counted it.

**Cause.** A clear marked the IDs as cleared in three stores, and zeroed the size in a fourth. Readers take no lock.

**Fix.** One flag stands in for all four while they change.

**Test.** `ListTest.AClearTakesTheElementsAndTheSizeAtOneInstant`.

**Cost.** One more load for each element that is read.

**Tried and failed.** Nothing. Zeroing the size first would only turn the order round.
