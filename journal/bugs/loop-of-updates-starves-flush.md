# A loop of updates starved a flush

**Found by** a model's review of [its own fix](exit-beside-a-stuck-write-never-ends.md) to the waits for guards.

**How it showed.** A thread calls `update` on one key again and again, and each takes 20 ms. On a healthy pool, three of four
flushes throw `Unavailable` at a timeout of 2 s, in 0.3.0 too. The same goes for an element in a `Vector`'s last chunk.

**Cause.** The barrier polls for a moment when no one is writing, and the gap between two updates is far shorter than its period.

**Fix.** A barrier that waits for an object asks its writer to save it as the write ends (`SaveRequests`). A sequence's flush
needs the pin or the stage's lock itself, so an `update` there first leaves it a gap.

**Test.** `ALoopOfUpdates.DoesNotStarveAFlush`.

**Cost.** One more load for each write. While a guard holds up a sequence's flush, a thread that updates that sequence waits for
up to 2 ms in every 20.

**Tried and failed.** Gaps only until the stage was drained. The flush pins each new chunk again, to save it before the header.
