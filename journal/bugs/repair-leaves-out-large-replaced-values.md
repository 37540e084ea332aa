# A repair left out large values that unsaved writes had replaced

**Found by** a model's reading of the code, after [a related fix](paused-copy-that-cannot-roll-back-is-lost.md).

**How it showed.** Only in tests of a replica. After a rollback, the repaired copy read such a key as corrupt.

**Cause.** A page had 256 KiB for replaced values, and sent stand-ins for the rest.

**Fix.** They may fill the largest frame. Whole pages of a value are borrowed from the store, and the rest is charged first.

**Test.** `Drop.ARepairAlsoBringsTheLargeValuesThatUnsavedWritesReplaced`.

**Cost.** A page can be larger while writes are unsaved.

**Left.** Nothing since [a later fix](repair-ends-without-what-a-rollback-needs.md).

**Tried and failed.** Nothing.
