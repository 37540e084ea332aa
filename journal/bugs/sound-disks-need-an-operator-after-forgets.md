# Sound disks need an operator after forgets

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9202697 --disks`. It has not been shown on real processes.

**How it showed.** Rarely, after servers with disks are forgotten and return, the pool waits for `accept-loss` though every disk
is sound.

**Cause.** A restarted copy needs another's word on each epoch that it did not see end. A member that has taken a later owner's writes can no longer give it.

**Fix.** An ousted copy needs no word on epochs that every member holds, once a write has been saved after all ousted spans ended: nobody can then pull from it without first having a member's copy.

Seed 5100308 had another cause. A substitute's log had a gap, as a start that cannot read a checkpoint leaves by keeping old segments and cutting later ones. After any gap, every copy that the disk had never heard of counted as missing, so the substitute could not vouch for its twin. But each segment starts with every record. A gap now counts for that only if no whole start of a segment follows it.

An earlier reading named one more way, in which two unchecked copies each need the other's tail. Nobody has a seed or a history for it.

**Test.** `StuckCheck.AnOustedCopyNeedsNoWord*`, `Disks.ASubstituteWithAnOldGapInItsLogVouchesForAShardThatItNeverHeardOf`.

**Cost.** None.

**Tried and failed.** Nothing.
