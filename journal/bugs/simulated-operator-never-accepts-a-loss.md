# The simulated operator left a pool waiting for `accept-loss`

**Found by** the pool simulator, in seed `1133 --racks`: "no leader ever called the pool healthy".

**How it showed.** Three of four servers died, the fourth had been silent for a while, and etcd went back. Once the three were forgotten, the heap did not open, and the leader asked for `farheap heap accept-loss`.

**Cause.** The simulator's. The pool was right, as the manual says: two of the dead could have saved more without the survivor, and nothing was left to tell. `ForgottenWitnesses.*` force that history, and its twin in which they had.
Without `--disks`, the simulated operator ran only `server forget`.

**Fix.** It also runs `accept-loss`, but only after a restore of etcd, with two dead servers or more, and when the leader holds the heap back. The audit then excuses nothing. A second model read the change, and found it as strict.

**Test.** The seed, which failed before and passes now.

**Cost.** None.
