# Flush beside reads never times out on a full disk

**Found by** an independent, model-run test of the core.

**How it showed.** In a pool of two with one disk full, a flush beside reads of large values neither saves nor throws.

**Cause:** any frame, even a read's answer, which goes round the sync gate, makes the server count as reachable (src/client/server_links.cpp:242). `UploadWatch::is_moving` takes that and an unanswered write for progress.

**Fix.** A server that has answered a later request has all of the earlier write, so no bytes of that are moving. Unless it has answered some write in the last 250 ms, it no longer counts as progress (`ServerLinks::withholds_answer`).

**Test.** `Disks.ReadsFromAFullDiskDoNotPassForProgressInSaving`, which failed before.

**Cost.** None known.

**Tried and failed.** Nothing.
