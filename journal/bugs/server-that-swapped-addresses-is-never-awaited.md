# Server that swapped addresses is never awaited

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Two servers return with each other's addresses. One can no longer be named by its address, and its planned stop copies everything.

**Cause,** from reading. It was marked as superseded when the other took its old address. A join clears that mark only for a server whose last address is the joining one (src/coordinator/roster.cpp:98-102). See catch_up.cpp:24 and operator_desk.cpp:142.

**Fix.** None yet. One to try: Clear it in `join`.

**Test.** `tests/known_bugs/server-that-swapped-addresses-is-never-awaited`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
