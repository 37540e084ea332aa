# Pool passes its limit with many heaps

**Found by** an independent, model-run test of earlier leads.

**How it showed.** No fault. With 80 small open heaps, one more heap fills the pool. It ends 2% over its limit, a third
of the way into the repair headroom.

**Likely cause**, with lines as in 0.3.0: an eighth of the unused capacity absorbs overhead (Ledger::slack,
src/server/replica/ledger.cpp), so the overhead that counts as used grows as credit that has already been sold is spent.

**Fix.** None yet.

**Test.** `tests/known_bugs/pool-passes-its-limit-with-many-heaps`, which is expected to fail.
