# A cleared value returned during a repair

**Found by** seed 7500119 of `farheap-sim --absences`, one of 8,000 without disks. Release 0.4.0 has the same code.

**How it showed.** A new member pulled from a copy that had missed a container's drop. It then got a source that could complete it, and answered reads with the dropped values.

**Cause.** A filling member pulls the key that it is asked for. It pulled the drops too only if it had an earlier span of its own.

**Fix.** It also does so if it has had another source, or has restarted. Doing so always would make each read in an ordinary repair pull every drop.

**Test.** `Drop.HidesWhatAFillingMemberHasPulledFromACopyThatMissedIt`.
