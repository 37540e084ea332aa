# An outage left a map of owners part cleared

**Found by** a model-run reading of the containers.

**How it showed.** The servers are paused during the `clear()` of a `HashMap` whose values have owning fields. It throws `Unavailable`
with some entries erased. Nothing dangles or leaks, and calling it again finishes it.

**Cause.** Each value must be read to end its claims, so the entries are erased one by one.

A `Cache` of any type had the same fault, and a lost shard also left either kind part done.

**Fix.** A map's `clear` throws only before its first erasure. After that a background task finishes it, and every other use of the
map waits, as a flush does. What is lost is dropped, and the next flush reports its objects as left allocated. A cache's reads ignore
entries that are older than its last `clear`, so only its totals and a flush wait. In a lost shard it still throws `DataLost`, having dropped the rest.

**Test.** `CutOffMapOfOwners.*`, `CutOffChange.ACacheIsClearedWholeAndFreedLater`, and `MapCallsTest`, which no longer lets a failed `clear` erase anything.

**Cost.** One more call for each use of a map with owning values. After such a `clear`, the map is unavailable until the pool is back.

**Tried and failed.** Two other designs, neither of which was built. [Sequences](outage-leaves-vector-part-changed.md) are cut first and read
afterwards, but a map's drop erases the values on the servers. Reading them all first needs every writer held off, and room for all the
claims: the budget has none for a large map, and a full pool, in which `clear` must work, has none either.
