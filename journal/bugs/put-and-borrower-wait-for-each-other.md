# A put and a borrower wait for each other

**Found by** the program simulator, once another change had shifted its schedules.

**How it showed.** In a full pool, a put beside a group and a `size()` threw `Unavailable` after 30 s, where it should throw `PoolFull`.

**Cause.** Nothing is issued from a server while it [lends](../paid-writes.md#journals). Its balance covered the put all the same, so the put was neither served
nor refused. The group that held the loan did not end meanwhile, probably because it waited for the `size()`, and that for the put.

**Fix.** After 3 s, a loan in an allocation's way counts as that server's refusal, and the leader is asked.

**Test.** `Credit.AnAllocationInAFullPoolDoesNotWaitOutALoanThatLasts`.

**If room had appeared** since the loan, such a put was still not served until the loan ended. The owner now asks the server whether its allowance covers the loan: `Credit.AnAllocationDoesNotWaitOutALoanOnceRoomHasAppeared`.

**A fault of the fix.** The overdue loan also let an old verdict of "full" refuse the put, with half of the pool free. Only a server's own refusal does so now: `Credit.AnAllocationBehindALoanIsNotRefusedOnAnOldVerdict`.
