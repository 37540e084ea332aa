# Tenant passes its quota in a repair

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A tenant is at its quota, and one server restarts. The tenant can allocate all that the server held,
and stays that far over its quota once the repair has ended. Each further failure adds more.

**Cause**, with lines as in 0.3.0: divide_quotas (src/coordinator/allowances.cpp:114-126) counts only what live servers
report. divide_pool, just above, also counts the copies that are missing.

**Fix.** None yet.

**Test.** `tests/known_bugs/tenant-passes-its-quota-in-a-repair`, which is expected to fail.
