# Ctrl-C loses writes in silence

**Found by** an independent, model-run test of the Python package.

**How it showed.** A script with an idle daemon thread ended by Ctrl-C, and none of 1,000 unflushed writes was saved. Nothing was printed.

**Cause.** The thread kept the script's globals, so no destructor closed the heap. Python then ends itself by `SIGINT`, which skips C's exit handlers.

**Fix.** The library's last flush is now the interpreter's last step, through `Py_AtExit`. See [Python's exits](../python-exits.md).

**Test.** `test_each_end_saves_beside_an_idle_daemon_thread` and `test_ctrl_c_saves_what_threads_and_exit_handlers_write_later`.

**Cost.** In an outage, an exit waits for one more timeout.
