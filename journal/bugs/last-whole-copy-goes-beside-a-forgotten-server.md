# A last whole copy goes beside a forgotten server

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9201636 --disks`. It has not been shown on real processes.

**How it showed.** Rarely, while one server is forgotten and another has an old disk, the pool erases the copy on a third, once
damaged disk, though it may be the shard's last whole one.

**Cause.** Not traced. The leader took the copy for old or damaged. Whether it or the simulator's watch is right about that has
not been settled.

**Fix.** None: it is open.

**Test.** `Simulator.KnownBugLastWholeCopyGoesBesideAForgottenServer`, which is skipped if the seed does not show it.

**Tried and failed.** No fix has been tried.
