# List made by `migrate_root` cannot be read once published

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** `migrate_root` made a list that nobody opened. Readers got `UsageError`.

**Cause.** `Ring::recover` stored the end node of a new list.

**Fix.** To a reader, a list with no end node is empty.

**Test.** `Readers.FindEveryKindOfRootEmptyThatNoOwnerHasOpened`, for all eight kinds.

**Cost.** One test of a flag in each step along a list.
