# A dead pool's janitor deleted the next pool

**Found by** an independent, model-run test of the control plane.

**How it showed**: A pool's keeper was killed, and a script ran `cluster down` and `cluster up`. Half a second
later the new pool's folder vanished.

**Cause**: The janitor removed the folder by its path.

**Fix**: It works from inside its own folder, and removes the path only if that is still the same, empty one.
Also, `cluster down` no longer takes a keeper in another PID namespace for dead.

**Test**: `ClusterCommand.AKilledPoolsJanitorSparesTheNextFolderOfThatName`.

**Cost**: None.

**Tried and failed**: Nothing.
