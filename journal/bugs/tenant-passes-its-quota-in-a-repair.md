# Tenant passes its quota in a repair

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A tenant is at its quota, and one server restarts. The tenant can allocate all that the server held,
and stays that far over its quota once the repair has ended. Each further failure adds more.

**Cause**, with lines as in 0.3.0: divide_quotas (src/coordinator/capacity/allowances.cpp:114-126) counts only what live servers
report. divide_pool, just above, also counts the copies that are missing.

**Fix.** A quota counts the copies that are missing, as the pool's limit does. One function gives both what a heap lacks
and what it has in surplus.

**Test.** `Spaces.AQuotaCountsTheCopiesThatARepairHasYetToMake`.

**Cost.** None.

**Tried and failed.** Nothing.
