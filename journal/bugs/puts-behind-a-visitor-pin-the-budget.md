# Puts that waited for a pipeline's visitor could pin the whole budget

**Found by** reading, before any release had it.

**How it showed.** A visitor blocked while it read an object from its fetch's tray, and many threads put that key. Once their values added up to the budget, calls threw `BudgetExceeded`, though no guard was held.

**Cause.** A put of a remote object makes its entry first. It then waited for the visitor with that entry locked, so its block could not be freed. It kept its credit too.

**Fix.** The put gives both back, waits, and starts again.

**Test.** `OwnFetchTest.PutsThatWaitForTheVisitorHoldNoMemory`.
