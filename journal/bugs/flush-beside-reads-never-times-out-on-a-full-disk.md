# Flush beside reads never times out on a full disk

**Found by** an independent, model-run test of the core.

**How it showed.** In a pool of two with one disk full, a flush beside reads of large values neither saves nor throws.

**Cause,** from reading: any frame, even a read's answer, which goes round the sync gate, makes the server count as reachable (src/client/server_links.cpp:242). `UploadWatch::is_moving` takes that and an unanswered write for progress.

**Fix.** None yet. One to try: Count progress only while the server takes bytes of a write.

**Test.** `tests/known_bugs/flush-beside-reads-never-times-out-on-a-full-disk`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
