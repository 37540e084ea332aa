# An open after a refused removal takes a paused owner's heap

**Found by** an independent, model-run test of the [fix to removals](remove-deletes-a-paused-owners-heap.md).

**How it showed.** A program was paused, and the coordinator restarted. `heap remove` was rightly refused, but a plain open right after it took the heap. The owner got `Fenced`, and lost its unflushed write.
Without the removal, the open threw `HeapInUse`.

**Cause.** Only `check_takeover` calls `ping_through_servers`. A removal runs the same contest without it, and leaves that running. So the open inherits 3 s of silence in which nobody asked the owner's host.

**Fix.** None yet, and none was tried. One to try: call `ping_through_servers` in `contest_owner`.

**Test.** `tests/known_bugs/open-after-a-refused-removal-takes-a-paused-owners-heap`, which is expected to fail.
