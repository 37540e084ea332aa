# Sound disks need an operator after forgets

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9202697 --disks`. It has not been shown on real processes.

**How it showed.** Rarely, after servers with disks are forgotten and return, the pool waits for `accept-loss` though every disk
is sound.

**Cause.** A restarted copy needs another's word on each epoch that it did not see end. A member that has taken a later owner's writes can no longer give it.

**Fix.** In part. An ousted copy needs no word on epochs that every member holds, once a write has been saved after all ousted spans ended: nobody can then pull from it without first having a member's copy. It is open where the only copy that could vouch has been emptied, or where two unchecked copies each need the other's tail.

**Test.** `StuckCheck.AnOustedCopyNeedsNoWord*`. `Simulator.KnownBugSoundDisksNeedAnOperator` shows what is left, and is skipped if its seed does not.

**Cost.** None.

**Tried and failed.** Nothing.
