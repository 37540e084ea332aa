# A moved server retires this pool's keys

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two pools share a secret, and the other rotates a tenant's key. One of its servers is emptied and moved here with its secret file. Every node here then refuses that tenant's key, until all of them have been stopped at once. 0.5.0 did not do this.

**Cause.** Nodes pass on the latest step of the keys, and take any with a higher number. A step does not name its pool.

**Fix.** None yet. Give a moved server this pool's file. One to try: `key reload` records the pool's ID in the step, and nodes take only their own pool's.

**Test.** `tests/known_bugs/moved-server-retires-this-pools-keys`, which is expected to fail.

**Cost.** None.

**Tried and failed.** Taking no step from a server that came with no roll was ruled out on reading. It has a roll at its next link. And after a restart of a pool with no disks, a coordinator with an old file would accept a retired key again.
