# A last whole copy goes beside a forgotten server

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9201636 --disks`. It has not been shown on real processes.

**How it showed.** Rarely, while one server is forgotten and another has an old disk, the pool erases the copy on a third, once
damaged disk, though it may be the shard's last whole one.

**Cause.** In that seed nothing was lost. The server had never heard of the span that it gave up, both members were in doubt so that nothing was saved in it, and the whole copy stayed on record. The simulator's watch does not know that, and is left as it is.

A fresh seed with the same message, 7100854, was a true loss. A sound copy had got its last saved writes from a fill, above its source's watermark, and had never heard the owner. At `accept-loss`, another member's first watermark passed for proof that it was old.

**Fix.** A copy records its newest write when a fill completes it. An undated watermark at or below that is no proof against it.

**Test.** `StuckCheck.AnAcceptedLossKeepsACopyWhoseFillBroughtTheLastSavedWrite`.

**Cost.** None.

**Tried and failed.** Nothing.
