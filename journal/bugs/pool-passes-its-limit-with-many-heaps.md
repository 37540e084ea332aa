# Pool passes its limit with many heaps

**Found by** an independent, model-run test of earlier leads.

**How it showed.** No fault. With 80 small open heaps, one more heap fills the pool. It ends 2% over its limit, a third
of the way into the repair headroom.

**Likely cause**, with lines as in 0.3.0: an eighth of the unused capacity absorbs overhead (Ledger::slack,
src/server/replica/ledger.cpp), so the overhead that counts as used grows as credit that has already been sold is spent.

**Fix.** Capacity that is prepaid no longer absorbs overhead, and a sale leaves room for the overhead that it uncovers. So
spending credit never raises a server's total. New heaps could also take a pool that was already full to 143%, so the leader
makes none while overhead has it past its limit.

**Test.** `Bound.CreditThatIsSpentStaysWithinTheAllowanceBesideOverhead` and
`Spaces.APoolThatOverheadHasTakenPastItsLimitOpensOnlyTheHeapsThatItHas`.

**Cost.** Overhead shows as used a little earlier.

**Left.** Nothing since [the fix for opening heaps](opening-heaps-passes-the-limit.md).

**Tried and failed.** Nothing.
