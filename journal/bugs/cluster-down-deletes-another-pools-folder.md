# `cluster down` deleted another pool's folder

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A project folder with a running pool was renamed, and a new project with its own pool took the name.
`cluster down` in the old one deleted the new pool's keys and etcd data, and left its own.

**Cause.** The keeper removed the folder by the path that it had at the start.

**Fix.** The keeper holds the folder open, and removes it wherever it is by then. So does the janitor of a keeper that
was killed, which used to leave a moved folder behind, empty.

**Test.** `ClusterCommand.DownRemovesItsOwnFolderAfterThatHasMoved` and
`AKilledPoolsJanitorSparesTheNextFolderOfThatName`.

**Cost.** None.

**Tried and failed.** Nothing.
