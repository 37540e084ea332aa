# Log outruns checkpoints and fills the disk

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Plain overwrites that saturate disks of 100 MB/s fill 3.3 x capacity in 10 s. The pool saves nothing more, even when idle.

**Cause,** from reading. Nothing slows writes when checkpoints are far behind. The log may have 32 MiB on its way to the disk, and all checkpoints 2 MiB (src/server/disk/log.hpp:96, 129, 135-136), so the log takes most of a busy disk. A full disk then starts no checkpoint (src/server/disk/log_cutting.cpp:26).

**Fix.** None yet. One to try: Refuse writes while `is_far_behind_`. Keep room for one checkpoint.

**Test.** `tests/known_bugs/log-outruns-checkpoints-and-fills-the-disk`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
