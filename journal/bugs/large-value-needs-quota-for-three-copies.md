# A large value needed quota for three copies

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Under a quota of 200 MiB, the second of two values of 45 MB often threw `PoolFull`, with 91 MiB stored.

**Cause.** On each server's refusal the leader wanted room for two copies, even when the other copy's credit had been granted and counted.
The pool's own limit had the same test.

**Fix.** It wants room for one copy if another of the heap's servers holds that much credit.

**Test.** `Credit.ThatOneMemberHasGrantedIsNotAskedOfTheQuotaAgain`.

**Cost.** If that credit is for something else, a true `PoolFull` comes one round later.

**Tried and failed.** Nothing.
