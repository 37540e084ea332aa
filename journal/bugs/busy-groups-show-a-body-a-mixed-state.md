# Busy groups showed a body a mixed state

**Found by** an independent, model-run test of the client library.

**How it showed.** Groups moved keys of an ordered map and kept an index of them, in 24 KB. A body that read both plainly found the indexed key absent.

**Cause.** A group reported its changes a second time as it made them, with no old values.

**Fix.** It reports them once.

**Test.** `OvertakenBodyTest.ReadsAGroupThatWasStillMakingItsChanges`.

**Cost, and what was tried.** As for [a mixed state past 4 MiB](body-sees-a-mixed-state-past-4-mib.md), with which it was fixed.
