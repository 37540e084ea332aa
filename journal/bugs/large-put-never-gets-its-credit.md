# A large put never got its credit

**Found by** an independent, model-run test of the core.

**How it showed.** In an empty pool 10 ms away, a put of 4 MiB waited out the timeout and threw `Unavailable`.

**Cause.** An allocation counted as awaited only on a member that had yet to cover it. So one member's grant looked like a surplus, and
was handed back before the other's came.

**Fix.** Credit that covers a waiting allocation is kept for it.

**Test.** `Credit.ThatOneMemberHasGrantedIsKeptUntilTheOtherHas`.

**Cost.** An allocation that one member refuses holds the other's credit until it ends.

**Tried and failed.** Nothing.
