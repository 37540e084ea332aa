# Interrupted close hides a loss at exit

**Found by** an independent, model-run test of the Python package's fixes.

**How it showed.** With the pool paused, a signal ended the wait of `close()`, and its handler called `sys.exit(0)`. Writes were lost, with status 0 and no message.

**Cause.** The call carries on on its own thread. The library counts an error that it has thrown as heard, and the exit then says nothing. d3e67d8e's flush in `atexit` made the last flush come after that error. By reading, an interrupted flush or a stopped append can drop `Fenced` in the same way, and a flush `DataLost`.

**Fix.** Once the package has stopped waiting for any call, no earlier error excuses the last flush from reporting a loss (`note_dropped_errors`). Some errors come only once: `DataLost`, and `Fenced` from a close, which ends the heap. So the outcome of an interrupted flush or close is kept. The heap's next flush or close raises its loss, or else the exit reports it.

**Test.** `OutageTest.test_an_interrupted_*` in tests/python/test_process.py. No test covers `DataLost` or the stopped append.

**Cost.** A program that was interrupted, and later hears of a loss, is told again at its exit, with status 74.

**Ruled out,** by reading. Running long calls under `ErrorsUnheard` would be exact, but a flush would then not throw its stored errors, and each kind of error would need noting again afterwards.
