# An ordered map loses puts after a clear, beside a cut-off server

**Found by** an independent, model-run test of the library under pressure.

**How it showed.** With one server of three cut off and a dirty budget, cleared ordered maps got their old roots back. Puts went into the old leaves, and were gone after a flush and a reopening. Some maps threw `DataLost` for good.

**Cause,** inferred. That of [cleared entries that return](cleared-entries-return-while-a-server-is-cut-off.md), with the tree's root as the key.

**Fix.** The same. The tree is unchanged.

**Test.** The same.

**Cost.** The same.
