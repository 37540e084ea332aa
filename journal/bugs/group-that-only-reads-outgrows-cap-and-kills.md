# Group that only reads outgrows cap and kills

**Found by** an independent, model-run test of the library.

**How it showed.** A group that added up 300,000 numbers with `group.get` was killed at a limit of 96 MiB. So was one of 120,000 `make` calls.

**Cause.** Each object that a group uses takes a few hundred bytes in its lists. Only writes had a limit, and it counted 18 B for each.

**Fix.** `MemberRoom` sets that memory aside ahead of need. All groups share 4 MiB and half of the budget. If a charge leaves the budget short, the group lets go of its objects and waits for eviction. Past the share, a group goes on if the process's memory limit has room to spare, or if there is no limit, so those programs keep working. Otherwise it throws `BudgetExceeded`.

**Tests.** `BudgetTest.AGroupWithTooManyObjectsForTheLimitThrows`, whose process was killed without the fix. `AGroupMayOutgrowItsShareWhereTheProcessHasRoom` checks the answers of a large group.

**Cost.** An addition and a comparison for each object. Under a tight limit, some groups that just fitted in the margin are refused. Not timed.

**Tried and failed.** At first, spare room included what a default budget can give up. With eight threads, each in a group of 50,000 reads, one run of two had not ended after 150 s. The likely cause is that the budget shrank under objects that the groups held. The budget is now left out of the spare room.
