# A shrinking resize threw after it had taken effect

**Found by** an independent, model-run test of the fix of [outage-leaves-vector-part-changed](outage-leaves-vector-part-changed.md).
No release had it.

**How it showed.** In an outage, a `resize` cut off elements with owning fields, and then threw `Unavailable`.

**Cause.** It went on to see whether it must grow, and that waits until the old elements have been read.

**Fix.** A `resize` that has removed elements returns.

**Test.** `CutOffChange.AVectorOfOwnersThatHasShrunkDoesNotThrow`.

**Cost.** None.
