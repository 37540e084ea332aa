# Wrapped `os._exit` loses a worker's writes

**Found by** an independent, model-run test of the Python package's fixes.

**How it showed.** Another library wrapped `os._exit` after farheap was imported. A forked worker then exited with 0, and none of its writes was saved.

**Cause.** The package's wrapper (d3e67d8e) saved only if its direct caller was in `multiprocessing`. It also skipped a wrapper that was there before it, and raised if it had no caller, as in `atexit.register(os._exit, 5)`.

**Fix.** It finds its nearest caller in `multiprocessing`, and saves if that is the function that ends a worker. Any such caller would not do, since a worker's own `os._exit` has some too, and must end at once. It then ends through the earlier `os._exit`.

**Test.** `test_workers_save_and_run_other_wrappers_of_os_exit` and `test_an_exit_handler_may_be_os_exit` in tests/python/test_exits.py.

**Cost.** It names two private functions of `multiprocessing`. CI runs the exits on 3.10, 3.12 and 3.14. An earlier wrapper runs after the heaps have closed, so a write in it raises, and the worker fails.
