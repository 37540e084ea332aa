# `heap remove` deleted an open heap after a power cut

**Found by:** An independent, model-run test of the operator's tools.

**How it showed:** A removal with no `--force` waited through a power cut, and then deleted a heap
whose owner was running.

**Cause:** An owner with no connection counted as ended at once. But the nodes had just restarted,
and it was between two dials.

**Fix:** A server with a disk is no witness of that until it has been joined for `owner_timeout`.
Without a witness, the owner gets that time to answer.

**Test:** `RediallingOwner.KeepsItsHeapFromARemovalJustAfterAPowerCut`.

**Cost:** Just after a restart of its servers or of the leader, a crashed owner's heap on disks
opens up to `owner_timeout` later.

**Tried and failed:** Nothing.
