# Plain reads in a group use up the budget

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** Plain reads in a group's body stay pinned, so 400 values of 100 KB throw `BudgetExceeded`.

**Cause.** Each plain read now keeps a write pin on its value or leaf until the group ends (api/plain_reads.cpp, containers/tree/tree.cpp). The upgrade notes do not say so.

**Fix.** Past a sixteenth of the budget, plain reads keep no pin, and writers tell the group what they change. See [the decision](../reads-in-groups.md#what-a-plain-read-holds).

**Test.** `ReadInGroupTest.MayReadMoreThanTheBudget`.

**Cost.** Two loads for each write, and a shared lock while such a group runs. After eight wasted runs a group pins everything, and may then throw as before.

**Tried and failed.** Nothing.
