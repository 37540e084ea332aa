# A server that returns with an old version shuts the name

**Found by** an independent, model-run test.

**How it showed.** A removed version came back as an orphan, and no reader could open the current one.

**Cause.** Any disputed version put its name in doubt.

**Fix.** Only one that could be the current version does.

**Test.** `ForcedRecovery.AnOrphanedVersionDoesNotShutALaterOne`.

**Cost.** None.
