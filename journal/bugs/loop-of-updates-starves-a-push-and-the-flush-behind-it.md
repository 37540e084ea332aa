# A loop of updates starved a push, and the flush behind it

**Found by** an independent, model-run test of [the fix for a loop of updates](loop-of-updates-starves-flush.md). 0.3.0 has it too.

**How it showed.** One thread kept updating a `Vector`'s last element, for 5 ms each time, and another pushed. On a healthy pool a flush
threw `Unavailable` after 2 s, in which about 390 updates and no push had ended. Beside other saves it was still waiting after 15 s.

**Cause.** The push held the sequence's lock while it polled for a pin on the last chunk, and missed the gaps between updates. The flush
waited for that lock. That did not count as a wait for a guard, so the updates left it no longer gap.

**Fix.** An `update` also leaves a gap while a flush waits for the sequence's lock. With no flush, [the push still stalls](loop-of-updates-starves-a-push.md).

**Test.** `Waits.ALoopOfUpdatesDoesNotStarveAFlushBehindAPush`.

**Cost.** While a flush waits for that lock, a thread that updates the sequence waits for up to 2 ms in every 20.
