# An outage leaves a map of owners part cleared

**Found by** a model-run reading of the containers.

**How it showed.** The servers are paused during the `clear()` of a `HashMap` whose values have owning fields. It throws `Unavailable`
with some entries erased. Nothing dangles or leaks, and calling it again finishes it.

**Cause.** Each value must be read to end its claims, so the entries are erased one by one.

**Fix.** None yet.

**Test.** `CutOffChange.KnownBugAMapOfOwnersIsClearedWholeOrNotAtAll`, which is expected to fail.

**Tried and failed.** Two designs, neither of which was built. [Sequences](outage-leaves-vector-part-changed.md) are cut first and read
afterwards, but a map's drop erases the values on the servers. Reading them all first needs every writer held off, and room for all the
claims: the budget has none for a large map, and a full pool, in which `clear` must work, has none either.
