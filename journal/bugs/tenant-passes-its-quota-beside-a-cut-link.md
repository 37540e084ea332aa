# A tenant passed its quota beside a cut link

**Found by** an independent, model-run test of the core.

**How it showed.** A program could not reach one server of two, took 29 MiB under a quota of 16 MiB, and kept it.

**Cause.** A quota counted missing copies only for a member that was down or filling.

**Fix.** It also counts what a member lacks if the owner has failed to reach it in the last 3 s.

**Test.** `Credit.AQuotaCountsWhatAMemberThatIsOutOfReachHasYetToTake`.

**Cost.** During the cut, writes that have reached one member hold credit there too, so `PoolFull` can come early by that much.

**Tried and failed.** Nothing.
