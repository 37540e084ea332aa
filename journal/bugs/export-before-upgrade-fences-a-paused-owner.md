# Export before upgrade fences a paused owner

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** In a pool of 0.4, the new `heap export` takes the heap from a program that is paused for 3 s, which loses its unflushed writes. The manual says that it is refused. The tool of 0.4 does the same.

**Cause,** from reading. HeapImage::own (src/runtime/api/heap_image.cpp:49-62) is a plain open, which takes a heap from any silent owner. It lacks the check of `owner_connected` that apps/farheap/upgrade_command.cpp:17 has.

**Fix.** None yet. One to try: Add the `owner_connected` check of `heap upgrade`.

**Test.** `tests/known_bugs/export-before-upgrade-fences-a-paused-owner`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
