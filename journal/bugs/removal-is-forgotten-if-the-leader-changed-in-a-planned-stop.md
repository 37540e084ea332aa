# Removal is forgotten if the leader changed in a planned stop

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** If the leader changes while a server is stopped, and 10,000 heaps are then removed, that server can bring a removed heap back as an orphan, which blocks its name.

**Promise.** A heap is an orphan only if etcd has lost its record (COORD-1). A server with a disk may be stopped (CATCH-1).
A server with a disk is stopped for longer than restart_wait, so its copies of "nightly" are replaced. The coordinator restarts.
"nightly" is destroyed, and 10,000 short-lived heaps come and go. The server returns, and "nightly" is back as an orphan.

**Cause.** Catalog::absent_holders (src/coordinator/state/catalog.cpp) knows a holder that the record no longer names only from its
last report, which a new leader lacks. So the removal goes in the list that churn pushes out.
The control leaves the coordinator running.

**A fix to try.** While any server with a disk that the roll lists is away, keep every removal of a heap that is older than its absence.

**Fix.** None yet.

**Test.** `tests/known_bugs/removal-is-forgotten-if-the-leader-changed-in-a-planned-stop`, which is expected to fail.
