# A server that woke after its copy had had its address gave old values

**Found by** an independent, model-run test of the core.

**How it showed.** A server hung, and a copy of its disk took over at the same address. Once that was switched off the first woke, passed for it, and served old values.

**Cause.** As for [a clone](cloned-server-with-the-same-advertise-loses-keys.md), but the two were never heard together.

**Fix.** Rolls list the run ID that was last briefed for each disk, and a briefing waits for that roll. A process with another, which is not restarting, ends. A leader that may not have heard the last roll starts an empty list, as does a leader of 0.5.

**Test.** `CopiedSettings.TheFirstEndsOnceItsTwinHasBeenBriefedEvenUnderAnotherLeader`.

**Cost.** 32 bytes in each roll for each disk that has restarted.

**Tried and failed.**

- Trusting the list whenever most witnesses had answered. In seed `77463 --disks --forgets --absences` they had old rolls, and a sound server was turned away.
- Listing first starts too. That lengthens the rolls of every pool with disks. It also moved the random bits that `OldTail.IsNotSavedAgainBesideADamagedDisk` flips in a log, and with those its open waited for a repair that the test holds back.
  By reading, leaving them out misses an image of an empty disk that starts under a later leader, once the first process has lost all its shards.
