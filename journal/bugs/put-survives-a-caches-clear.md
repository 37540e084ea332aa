# A cache's clear did not happen at one instant

**Found by** an independent, model-run batch of the program simulator, in seed `52007087 --handovers` of 0.5.0.

**How it showed.** A put survived a `clear`, and no order of the calls explained it. The first reading was that the model is stricter than the manual. It is not: the manual says "at one instant".

**Cause.** `clear` read the newest ticket, and then published it as the cut-off. Between the two, another thread could add an entry, which took a later ticket and stayed, and then overwrite an old entry, which was dropped.
So a later write was lost while an earlier one was kept. Handovers have no part in it.

**Fix.** Both steps are made under the lock that gives out tickets.

**Test.** `CacheLimitsTest.ClearDropsNoOverwriteThatFollowsANewEntryThatItKeeps` forces the race, and failed before.
The race was found by reading, and [the seed's trace on 0.5.0](farheap-program-sim.md) later confirmed it.

**Cost.** One more spin lock for each `clear`.
