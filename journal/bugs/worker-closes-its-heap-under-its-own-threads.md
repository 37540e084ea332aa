# A worker closes its heap under its own threads

**Found by** an independent, model-run test of what the code assumes of other software.

**How it showed.** A worker's ordinary thread died of `UsageError`, and the worker's status was 0.

**Cause.** In Python 3.12, `multiprocessing` runs its finalizers before it waits for threads.

**Fix.** A worker now saves just before `multiprocessing` calls `os._exit`, after its threads and exit handlers. See [Python's exits](../python-exits.md).

**Test.** `test_workers_wait_for_their_threads`.

**Cost.** None.
