# A healthy pool still counted on a dead witness

**Found by** CI on a loaded machine: `Session.ItOutlivesTwoServersAndACoordinator` hung.

**How it showed.** One server of four died, and the pool was healthy again 44 ms later. Then a second server died while
the leader restarted. The new leader waited for both dead servers, and so did the program's writes.

**Cause.** Witnesses were chosen only after a tick, every 50 ms, and the repair ended before the next. So two of four
witnesses were dead, and no running coordinator had proof of either death.

**Fix.** The leader also chooses as soon as a witness is not up, so the change travels with the repair's transactions.

**Test.** `Witness.OneThatDiesIsDroppedBeforeTheNextTick`.

**Cost.** Up to 16 look-ups each time the leader takes its actions.

**Tried and failed.** Nothing.
