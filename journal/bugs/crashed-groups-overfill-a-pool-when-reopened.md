# Crashed groups overfill a pool when reopened

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** The redo of crashed programs' groups takes a pool to 109%, and a heap does not reopen.

**Cause,** from reading. An open returns the crashed owner's credit (src/server/replica/ledger.cpp:98), which the other program buys, and the journal is then redone with none (journal/paid-writes.md).

**Fix.** None yet. One to try: Count the redo against the limit.

**Test.** `tests/known_bugs/crashed-groups-overfill-a-pool-when-reopened`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
