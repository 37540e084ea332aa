# A worker exits with 0 after losing writes

**Found by** an independent, model-run test of the Python package.

**How it showed.** A forked worker returned during an outage. A message was printed, but its status was 0.

**Cause.** The heap's destructor left the status to C's exit handler, which `os._exit` skips.

**Fix.** A worker now saves just before `multiprocessing` calls `os._exit`, after its threads and exit handlers. See [Python's exits](../python-exits.md). That step gives 74 for any loss that was reported.

**Test.** `test_a_worker_that_loses_writes_says_so`.

**Cost.** None.
