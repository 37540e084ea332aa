# An unrelated clear showed a body a mixed state

**Found by** an independent, model-run test of the client library.

**How it showed.** A body summed three accounts to 310, where every state had 300, after another thread cleared a map that the group never used.

**Cause.** Any clear ended the keeping of old values for every container.

**Fix.** It ends that only for its own.

**Test.** `OvertakenBodyTest.KeepsOldValuesWhenAnotherMapIsCleared`.

**Cost, and what was tried.** As for [a mixed state past 4 MiB](body-sees-a-mixed-state-past-4-mib.md), with which it was fixed.
