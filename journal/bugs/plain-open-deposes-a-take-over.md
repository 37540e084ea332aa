# A plain open deposed a takeover

**Found by** an independent, model-run test of the core.

**How it showed.** A standby that polled with a plain open got the heap from a living taker, whose open threw `Fenced`.

**Cause.** While the last owner was being told, the taker had no link and no server, and so counted as crashed.

**Fix.** It does not while it keeps asking.

**Test.** `Ownerships.APlainOpenDoesNotDeposeATakerThatIsStillAsking`.

**Cost.** None.

**Tried and failed.** Nothing.
