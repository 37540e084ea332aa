# After an empty etcd, an open made a second heap of an old name

**Found by** an independent, model-run test that followed up earlier leads.

**How it showed.** etcd came back empty, and the restarted coordinator heard only two new servers. Every
flushed key read as absent.

**Cause.** Nothing that the leader could see told such a pool from a new one.

**Fix.** Each coordinator notes the servers of the newest roll in a small file, beside the secret or in
`state_dir`. A leader that finds no roll anywhere waits until each of them has reported, been replaced at its
address, or been forgotten.

**Test.** `LostStore.AmongNewServersMakesNoSecondHeapOfAName`,
`LostStore.IsANewPoolOnceTheOldServersHaveRestartedOrBeenForgotten`, `ServerMemoTest.*`.

**Cost.** A pool that is built anew with the same secret and prefix, at other addresses, waits until the old
servers are forgotten or the file is removed. If the coordinators' disks are lost as well, nothing can tell.

**Tried and failed.** Nothing.
