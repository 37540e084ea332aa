# Export over a slow link times out

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An export of 5 MB values at 8 Mbit/s fails while pages keep arriving.

**Cause,** from reading. HeapImage::scan (src/runtime/api/heap_image.cpp) asks for eight pages at once, and each gets its deadline as it is asked for (SnapshotCore::scan, src/client/snapshot/snapshot_reads.cpp:23). advance_read enforces that though the page is only queued behind the others, and keep_alive sees bytes arriving. In the control the link is not limited.

**Fix.** None yet. One to try: Count a read's deadline from its server's last page, or the last bytes of one.

**Test.** `tests/known_bugs/export-over-a-slow-link-times-out`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
