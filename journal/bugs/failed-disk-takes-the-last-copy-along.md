# A server with a failed disk stopped with the last copy

**Found by** reading the manual, which said that such a server goes at once.

**How it showed.** A disk failed, and the shard's other disk was lost or failed too. Reads still worked from memory. SIGTERM then ended the server, and with a dead disk the shard was gone.

**Cause.** Every message waits for a sync, so the server could neither ask to stop nor answer a pull. The [earlier fix](server-with-a-failed-disk-never-stops.md) let it go, since all that it had confirmed was synced. That trusts the disk that has just failed.

**Fix.** On a request to stop, it starts its links to the coordinators again, and its messages to other nodes go round the gate. Its heartbeats say that the disk has failed, and list no fill. The leader replaces it in every shard, uses it as a source, and lets it go as it would a server with no disk.

The first version let one of two failed servers go on the strength of the other's memory, as if that had a disk. One crash would then have lost the shard, so the twin's disk must work.

**Test.** `FailedDisk.*` in the simulator, and `ServerWithDisk.HandsOnTheLastCopiesThoughItsDiskHasFailed`. Half of the simulator's failed syncs are now followed by a stop.

**Cost.** If storage fails under every server at once, none obeys SIGTERM, since none can take over. SIGKILL then loses nothing, provided that the storage is back.

**Options.** None but the last was built.

| Option | Verdict |
|---|---|
| Open the gate to owners too, and drain as with no disk | It confirms writes that are on one disk only. After a passing fault of shared storage, sound disks would be old. |
| Talk to nodes from the moment of the failure | A repair would not need the stop. But the server would count as up for days, as a witness too, with rolls that its disk lacks. |
| The same, from the request to stop | Chosen. It may still show a record or a roll that its disk lacks, as an old disk has. That disk lacks no saved write. |
