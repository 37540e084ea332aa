# Server that swapped addresses is never awaited

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Two servers return with each other's addresses. One can no longer be named by its address, and its planned stop copies everything.

**Cause,** from reading. It was marked as superseded when the other took its old address. A join clears that mark only for a server whose last address is the joining one (src/coordinator/state/roster.cpp:98-102). See catch_up.cpp:24 and operator_desk.cpp:142.

**Fix.** A join at a new address clears the mark.

**Test.** `SwappedAddresses.NeitherServerIsTakenForReplaced`.

**Cost.** None.

**Tried and failed.** Nothing.
