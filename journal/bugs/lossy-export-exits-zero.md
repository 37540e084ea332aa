# An export that lacked shards exited with 0

**How it showed.** Two servers died, and `heap export` wrote a file without 15 shards. It said so, but a backup job goes by the status, and would have rotated out the last whole file.

**Fix.** It throws `DataLost`, as a clone does, unless it is given `--accept-loss`.

**Why a flag.** `heap accept-loss` changes no record when the servers are known to have ended, so an export could not tell that it had run. It also gives up shards that may return, which saving the rest should not need.

**Test.** `LossyExport.IsRefusedUnlessTheLossIsAccepted`.
