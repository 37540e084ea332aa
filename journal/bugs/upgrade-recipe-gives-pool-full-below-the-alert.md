# Upgrade recipe gives pool full below the alert

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** Four servers are 71% full, and the upgrade recipe's first drain gives `PoolFull`.

**Cause.** A drain was checked against the others' whole capacity, but lowers the limit to far less.

**Fix.** `server drain` refuses to leave the pool past its limit, unless it is given `--force`.

**Test.** `RoomOfOthers.IsTakenByADrainOnlyIfThatIsForced`.

**Cost.** Such a pool needs another server, or `--force`, to upgrade without disks.

**Tried and failed.** Nothing.
