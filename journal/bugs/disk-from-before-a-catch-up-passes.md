# A disk from before a catch-up passed

**Found by** the simulator, in seed `7340026 --disks --clones --absences`: one of about 6,600 with disks.

**How it showed.** A server returned, caught up, and then got an old disk from just before it was admitted again. Its copy passed, and served a stale value.

**Cause.** An ousted copy counted every epoch that it saw as beyond doubt, those after its span too. Once the record had credited it with those, nothing asked what had been saved in them.

**Fix.** An ousted copy is sure only up to the end of its span.

**Test.** `Hazard.ADiskFromBeforeACatchUpIsOldThoughItSawLaterEpochs`, which read a stale value before.
