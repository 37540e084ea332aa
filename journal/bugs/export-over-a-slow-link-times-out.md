# Export over a slow link times out

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An export of 5 MB values at 8 Mbit/s fails while pages keep arriving.

**Cause.** HeapImage::scan (src/runtime/api/heap_image.cpp) asks for eight pages at once, and each gets its deadline as it is asked for (SnapshotCore::scan, src/client/snapshot/snapshot_reads.cpp:23). advance_read enforces that though the page is only queued behind the others, and keep_alive sees bytes arriving. In the control the link is not limited.

**Fix.** A read's time starts again whenever a page comes from its server, and for each second in which part of a frame does. Answers to pings and refusals do not count, so a server that sends no page still times out.

**Test.** `Snapshot.WaitsForAPageOnlyWhileItKeepsArriving`.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
