# Costs that grew with threads, segments and heaps

The main job has seven threads and one heap, so it hid three costs that grew with something else. We found them by
reading for loops over "all threads" and "all segments", and did not time each change by itself.

| Cost | Before | Now | What else we considered |
|---|---|---|---|
| A writer of a biased object looks through hazard slots | Those of every thread that had ever run | Records are in groups with a mask of the live ones. And an object needs 15 reads *for each thread* to turn biased, so the scan is paid for by the reads that it spared | No bias at all. It makes every read of a hot object a write to a shared line |
| Taking a segment out of the middle of its queue | A search of the queue | The segment knows its place | A linked list, which needs a header in each block |
| Closing a heap that shares its runtime | A walk of the whole index, to drop its objects | Its entries become orphans, which leave in the background, or by eviction if that comes first | A list of entries for each heap: 8 B an object, and a write on every miss |

An orphan keeps its container's number in use until it is dropped, so that a new container cannot be taken for the old.

The index used to stop every thread while it doubled. It is now cut into partitions that are resized one at a time, in
place, by the background thread and by any insert that finds its partition crowded. A lookup that races with that may
miss, and then looks again under the bucket's lock.
