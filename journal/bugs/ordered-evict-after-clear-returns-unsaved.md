# An ordered map's evict returned before its clear was saved

**Found by** an independent, model-run test of the fixes to the maps.

**How it showed.** After `clear()`, `evict(key)` and a crash, the key was back.

**Cause.** The clear now leaves no root, so `evict` found no leaf, and waited for nothing.

**Fix.** With no leaf it evicts the root's key, which waits for an unsaved drop.

**Test.** `OrderedMapRaceTest.EvictingAKeyAfterAClearWaitsUntilThatIsSaved`.

**Cost.** None.

**Tried and failed.** Nothing.
