# A moved server retires this pool's keys

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two pools share a secret, and the other rotates a tenant's key. One of its servers is emptied and moved here with its secret file. Every node here then refuses that tenant's key, until all of them have been stopped at once. 0.5.0 did not do this.

**Cause.** Nodes pass on the latest step of the keys, and take any with a higher number. A step does not name its pool.

**Fix.** A server's news says whether a coordinator has told it of that step. If so, it is believed alone. A step that servers have only from their own files needs at least two of them, and more than half of those that are linked or in the coordinator's note.
After a second, more than half of those that have told theirs [suffice](stale-coordinator-accepts-a-retired-key.md).
The moved server itself still refuses the key until it is given this pool's file, as in 0.5.0.

**Test.** `Rotation.AServerWithAnotherPoolsLaterFileRetiresNothing`, and `CoordinatorsWithOldFilesFollowMostServersAfterEveryNodeHasRestarted` for what must still work.

**What is left.** A coordinator that hears only the moved server still follows it. Its inputs are those of a coordinator with an old file that hears one sound server, which must be believed. `RotationAfterAPowerCut.KnownBug*` shows it.

**Cost.** If every node has restarted, a coordinator with an old file can accept a retired key for a second longer, and for as long as half of the servers that it hears have old files too.

**Tried and failed.** Taking no step from a server that came with no roll was ruled out on reading. It has a roll at its next link. And after a restart of a pool with no disks, a coordinator with an old file would accept a retired key again. The pool's ID in the secret file was ruled out too: nodes of 0.5 refuse a line that they do not know.
