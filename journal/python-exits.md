# Python's exits

## The problem

0.7 saved a heap in three ways: its destructor, C's exit handler, and a finalizer of `multiprocessing`. Independent, model-run tests found five exits that fell between them.

| Process | Its last steps, from Python's own sources |
|---|---|
| Main, or a spawned worker | Threads are joined, `atexit` runs, daemon threads are cut off, modules are destroyed, `Py_AtExit` runs. Then `exit`, or `SIGINT` after Ctrl-C. |
| A worker by fork or forkserver, in 3.10 and 3.12 | Finalizers run, threads are joined, and then `os._exit`. |
| The same in 3.14 | Threads are joined, `atexit` runs with the finalizers, and then `os._exit`. |

## Options

Only the last was built. The others were ruled out by reading.

| Option | Fault |
|---|---|
| `atexit` alone | Handlers that were registered earlier run later, and destructors later still. Forked workers of 3.12 never run it. |
| A finalizer of `multiprocessing` | It runs before threads are joined, and a fork clears the list. |
| Wrap `Process._bootstrap` | A worker that imports farheap in its target is already inside it. |
| Wrap `threading._shutdown` | From 3.14, `atexit` comes after it. |
| Call C's `exit` in a worker | It would run the handlers that the parent's libraries left. |
| **The library's own last flush, from `Py_AtExit` and from a wrapper of `os._exit`** | It replaces a function of `os`. |

`settle_before_exit` is the body of C's exit handler, so there is one rule for the flush, the message and the status. A later `exit` does not repeat it, unless something has written since. The wrapper acts only when its nearest caller in `multiprocessing` is the function that ends a worker, so a watchdog's `os._exit` still ends at once. A worker then closes its heaps, as in 0.7, and keeps the GIL throughout, so no other thread sees a write return after the flush.

`atexit` also flushes, quietly. That is slack: another library's daemon thread can abort the interpreter before its last step. It costs one more timeout in an outage.

## A wrong guess

The first test of busy daemon threads passed on 0.7 too. It slept in a destructor that it had hung on the `time` module, and nothing aborted. It now sleeps in the last flush of `sys.stdout`, and 0.7 aborts.

CI runs the exits on 3.10 with pyarrow 16, on 3.12 and on 3.14. conda-forge had no pyarrow for 3.15.
