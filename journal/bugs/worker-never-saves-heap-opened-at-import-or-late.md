# A worker never saves a heap that it opened at import, or late

**Found by** an independent, model-run test of the Python package.

**How it showed.** A worker ended with status 0 and nothing saved, if a forkserver's worker opened the heap at import, or a thread opened it after the target had returned.

**Cause.** A finalizer of `multiprocessing` closed the heap. At import `parent_process()` is still `None`, so none was made. The late one was made after all had run.

**Fix.** A worker now saves just before `multiprocessing` calls `os._exit`, after its threads and exit handlers. See [Python's exits](../python-exits.md).

**Test.** `test_workers_save_a_heap_that_was_opened_at_import` and `test_workers_save_a_heap_that_a_thread_opens_late`.

**Cost.** None.
