# First start mark outlives a pool on a copy

**Found by** independent, model-run tests of 0.5.0 and 0.6.0.

**How it showed.** A pool has run on a copy of its secret and has lost etcd. A coordinator on the original file starts a new pool with no `pool init`, and names open as empty heaps.

**Cause.** `key new` left a mark beside the secret, which stood for one `pool init`. A copy leaves no trace on the original, so every input is that of a new pool.

**Fix.** The mark is gone. Every new pool needs `pool init`, which `cluster up` runs by itself.

**Test.** `FirstStart.ASecretThatHasJustBeenMadeIsNoProofThatThePoolIsNew`. 0.6.0 had a test that required the opposite.

**Cost.** A script that starts a pool on one machine, node by node, needs one more line.

**Tried and failed.** 0.6.0 had `pool init` revoke the mark through an object in shared memory. That missed a command on another machine, and systemd deletes a user's shared memory at logout.
The secret's access time would show a copy, but not on a `noatime` mount.
