# A tenant passes its quota with no fault

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** Three programs of one tenant put values of 4 MB until `PoolFull`, under a quota of 60 MiB. Seven fit, and in 4 of about
70 tries eight were stored, which take 64.9 MiB.

**Cause.** Not established. It did not show in 82 tries before the fix of
[large-value-needs-quota-for-three-copies](large-value-needs-quota-for-three-copies.md). The leader now refuses later, so it may start a move
in place of a refusal, and a move gets room beyond the quota.

**Fix.** None yet, for lack of time. That fix stays, since its bug refused a write with over half of the quota free, and did so often.

**Test.** `tests/known_bugs/tenant-passes-its-quota`, which seldom shows it. `TRIES` raises the odds.

**Tried and failed.** Nothing.
