# Killed load keeps the pool full

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A killed load of a dataframe keeps its room in the pool.

**Cause.** Only a large append read the record of a load that had not ended.

**Fix.** A root's first handle reads it, and so does a drop if that failed.

**Test.** `AppendTest.TheNextHandleFreesWhatACrashedOneLeftBehind`.

**Cost.** One more read when a frame is first opened.

**Tried and failed.** Nothing.
