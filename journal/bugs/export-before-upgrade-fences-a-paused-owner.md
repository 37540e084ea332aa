# Export before upgrade fences a paused owner

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** In a pool of 0.4, the new `heap export` takes the heap from a program that is paused for 3 s, which loses its unflushed writes. The manual says that it is refused. The tool of 0.4 does the same.

**Cause.** HeapImage::own (src/runtime/api/heap_image.cpp:49-62) is a plain open, which takes a heap from any silent owner. It lacks the check of `owner_connected` that apps/farheap/upgrade_command.cpp:17 has.

**Fix.** An export owns a heap only if no owner is connected, by the check that `heap upgrade` makes.

**Test.** `tests/upgrade/under-load`, which needs a build of 0.4.0.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
