# A clone is thrown away if a repair outlasts its timeout

**Found by** an independent, model-run test of [the changes to recovery](../one-history.md).

**How it showed.** One server died late in a clone, and the repair took over 30 s. The clone failed, and destroyed its copy.

**Cause.** Naming had come to wait for two copies, but a clone still had one deadline for it.

**Fix.** The leader's `kUnderRepair` ends an attempt to name the heap at once. `HeapBuilder::finish` then tries again for up to an hour, each time with the whole timeout, for clones and imports alike. The commands print a notice.

**Test.** `Clone.WaitsForARepairAndSaysSo`.

**Cost.** `Heap::clone` can outlast its timeout by an hour, and holds its snapshot meanwhile.
