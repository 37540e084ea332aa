# First start mark outlives a pool on a copy

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A pool has run on a copy of its secret and has lost etcd. A coordinator on the original file starts a new pool with no `pool init`, and names open as empty heaps.

**Cause,** from reading. A copy leaves no trace on the original, so every input is that of a new pool. In the control the leader reads the copy.

**Fix.** In part. A pool on a copy of the secret can only be started by `pool init`. That command now leaves an empty object in shared memory, named after the secret, and no mark on that machine counts afterwards. It is still open if the command runs on another machine than `key new` did.

**Test.** `FirstStartMarkTest.DoesNotCountAfterAnInitWithACopyOfTheSecret`. `tests/known_bugs/first-start-mark-outlives-a-pool-on-a-copy` shows what is left.

**Cost.** One empty file in `/dev/shm` for each such pool, until the machine restarts.

**Tried and failed.** Two ways to close the rest were ruled out on reading. The secret's access time would show a copy, but not on a `noatime` mount, and a pool that copies its secret only to its servers would hang. So would every script that follows the manual of 0.5, if `pool init` were always needed.

**Why it stays.** Take two histories. In one, `key new` is followed by a first start on that file. In the other, a pool has run from a copy on another machine in between, and is silent. The file, the mark, etcd and every server that is heard are the same in both. The manual of 0.5.0 promises that the first needs no `pool init`, so the second gets none either. Only withdrawing that promise closes it.
