# A power cut could bring back an old note of servers

**Found by:** An independent, model-run test of the real programs.

**How it showed:** A copy of the coordinator's disk, taken a second after a server had joined, had
the note from before.

**Cause:** The file was synced, but not its folder after the rename.

**Fix:** The folder is synced too.

**Test:** `SavedMemo.HasItsFolderSyncedOnceItHasItsName`.

**Cost:** One more sync when the servers change, on a thread of its own. Not measured.

**Tried and failed:** Nothing.
