# Empty heaps on disks throttle other heaps saves

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** Thousands of empty heaps on disks slow other heaps' saves for minutes.

**Promise.** Under heavy writing, dirty objects do not pile up and block the program (B8). No limit on the number
of heaps is documented.
Two servers with disks hold 4,000 empty, closed heaps. Another heap is then overwritten. After its first gigabyte its
saves fall from over 100 MB a second to 5, for minutes, and a flush of 20 MB takes up to 17 s. There is no fault.

**Cause, from the code and the files.** The log's oldest segment can go only once each copy that it names has a checkpoint.
Each of 256,000 empty copies gets a synced file of its own, about 1,800 a second (Log::claim_checkpoint, src/server/disk/
log_cutting.cpp). Meanwhile Log::is_backlogged refuses writes whenever one of those files is on its way.
The case compares the rate with that before the heaps were made. The control makes 40 heaps.
It needs 3 GB of memory, 6 GB of disk and two minutes.

**A fix to try.** Write small copies' state into the new segment, or many into one file.

**Fix.** None yet.

**Test.** `tests/known_bugs/empty-heaps-on-disks-throttle-other-heaps-saves`, which is expected to fail.
