# Pool stopped as the manual says doubts etcd

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A pool with no disks that was stopped in good order needs `pool recover` when it starts.

**Promise.** "No single failure causes such a doubt" about etcd (COORD-9), and "pools that exist need" no command (COORD-2).
docs/operating/operations.md stops a pool with no disks so: "remove the heaps, and stop the servers before the coordinators".
It is then started again, with its etcd and state_dir. Nothing has failed, and the leader let each server go. But the pool is
WAITING, and opens throw Unavailable, until an operator runs `pool recover`, whose survey lists servers as missing.

**Cause.** RollCall::choose (src/coordinator/recovery/roll_call.cpp) keeps the last witnesses when none is left to choose, and etcd
does not record that they were let go. The next leader finds them gone (Doubt::kWitnessesGone).
The control restarts only etcd and the coordinator.

**Fix.** None yet.

**Test.** `tests/known_bugs/pool-stopped-as-the-manual-says-doubts-etcd`, which is expected to fail.
