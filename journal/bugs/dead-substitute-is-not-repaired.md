# A dead substitute was not repaired

**Found by** an independent, model-run test of the pool under faults.

**How it showed.** During a planned stop a substitute died. What had been flushed since stayed on one server, with no repair, and
was lost when that died 45 s later.

**Cause.** The repair waited whenever a whole copy was expected back, and never asked who held the epochs since.

**Fix.** It waits only while the sound and the awaited copies cover every epoch without the complete member.

**Test.** `Judge.AStoppedServerIsNotAwaitedOnceItsSubstituteHasDied`, `Judge.NorOnceItsSubstituteHasCrashedAndStayedAway`.

**Cost.** Those shards are copied whole, and the stopped server does not get them back by catching up.

**Tried and failed.** Nothing.
