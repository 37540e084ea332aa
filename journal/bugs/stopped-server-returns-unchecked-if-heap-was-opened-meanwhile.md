# A stopped server stayed unchecked if the heap had been opened meanwhile

**Found by** an independent, model-run test of the disks.

**How it showed.** One server of three was stopped, the heap was opened and written, a second server died, and the first returned. The heap did not open until `accept-loss`.

**Cause.** The stopped server's span had grown over the epochs before the open, and its disk had not seen them end. The substitute's first watermark was the new owner's, which no earlier copy can have reached.

**Fix.** The substitute records that its span began idle, and until which epoch. Those epochs need no comparison.

**Test.** `ReturnedDisk.PassesAfterAStopThoughTheHeapWasOpenedMeanwhile`.

**Cost.** The same bit as for [an old disk](accept-loss-passes-a-disk-that-is-known-to-be-old.md), and one test for each run of writes. Not measured.

**Tried and failed.** Keeping the last write in the record was not built, since a record cannot grow beside nodes of 0.5.0.
