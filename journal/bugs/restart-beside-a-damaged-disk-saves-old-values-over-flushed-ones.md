# A restart beside a damaged disk saved old values over flushed ones

**Found by** an independent, model-run test of the pool.

**How it showed.** A was paused and taken back. Before it had caught up, its twin and the program lost power, and the twin's disk was damaged. A third of the keys then read old values for good, in a healthy pool.

**Cause.** The twin was emptied, so no member had the last watermark. The new owner took A's old tail for unsaved writes, and saved it above the substitute's newer values.

**Fix.** An owner rewrites only what some member has in view. Otherwise it waits until a member is complete.

**Test.** `OldTail.IsNotSavedAgainBesideADamagedDisk`.

**Cost.** In that state the shard's calls wait for the fill, where they used to read through it. Not measured.

**Tried and failed.** [Writes in view](../writes-in-view.md) has the options.
