# A brief write error ended a server with last copies

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** During a repair, a survivor's drive refused writes for a second. It exited with every value sound, and 11 to 19% of the keys were lost.

**Cause,** from reading. Failed writes counted towards the same exit as failed reads.

**Fix.** Failed writes only stall the writer, by [the rule](../drive-errors.md).

**Test.** `Flash.FailedWritesSayNothingAgainstWhatHasSpilled`.

**Cost.** None.
