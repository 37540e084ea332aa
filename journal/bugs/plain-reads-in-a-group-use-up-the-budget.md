# Plain reads in a group use up the budget

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** Plain reads in a group's body stay pinned, so 400 values of 100 KB throw `BudgetExceeded`.

**Cause,** from reading. Each plain read now keeps a write pin on its value or leaf until the group ends (api/plain_reads.cpp:12, containers/tree/tree.cpp:106). The upgrade notes do not say so.

**Fix.** None yet. One to try: past a share of the budget, keep a version or digest in place of the pin for members that are only read. At least throw at once with a message that names the cause, and add it to the upgrade notes.

**Test.** `tests/known_bugs/plain-reads-in-a-group-use-up-the-budget`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
