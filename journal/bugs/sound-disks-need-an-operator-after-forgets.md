# Sound disks need an operator after forgets

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9202697 --disks`. It has not been shown on real processes.

**How it showed.** Rarely, after servers with disks are forgotten and return, the pool waits for `accept-loss` though every disk
is sound.

**Cause.** Not traced. To try: let a copy pass its check for a part of its spans.

**Fix.** None: it is open.

**Test.** `Simulator.KnownBugSoundDisksNeedAnOperator`, which is skipped if the seed does not show it.

**Tried and failed.** No fix has been tried.
