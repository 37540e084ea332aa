# An ordered map's update ran its callback twice

**Found by** a model's reading of the manual.

**How it showed.** Beside another writer of the key, a callback's other effects were repeated.

**Cause.** An update lets go of its leaf to split it, and started again if the entry had changed by then.

**Fix.** The update keeps its key through the split. Plain writers wait for that, and a group checks for it again as it commits. A clear, or an equivalent key with other bytes, still repeats the callback.

**Test.** `OrderedMapRaceTest.AnUpdateThatSplitsItsLeafRunsOnce`.

**Cost.** Writers of that key wait for the split, which may wait for the pool. A group hashes each key that it writes to an ordered map.

**Tried and failed.** Nothing.
