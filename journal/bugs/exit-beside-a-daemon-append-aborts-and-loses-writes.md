# An exit beside a daemon thread's append aborts

**Found by** an independent, model-run test of the Python package.

**How it showed.** A script ended while a daemon thread appended from a generator. The process aborted in `PyGILState_Release`, and other threads' writes were lost.

**Cause.** Python unwinds such a thread when it next takes the GIL. The generator ran beneath pyarrow's reader and the library's frames, whose destructors need the GIL.

**Fix.** An append's iterator now runs in a loop in Python, with no native frame beneath it. Where the extension does call Python, the thread sleeps for ever in place of unwinding. Heaps are also flushed in `atexit`, before another library's thread can crash the interpreter. See [Python's exits](../python-exits.md).

**Test.** `test_an_exit_saves_despite_open_streams_and_busy_threads`, which aborted before, and `test_a_crash_after_the_exit_handlers_loses_nothing`.

**Cost.** An append from an iterator starts a thread. [Python's calls](../python-calls.md) has the times.
