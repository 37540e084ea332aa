# Exit in update hangs and loses a write

**Found by** an independent, model-run test of an analyst's everyday use.

**How it showed.** A program puts 1,000 keys, and then calls exit(0) from an update callback that has changed nothing.
With a healthy pool, it hangs for the whole timeout (30 s by default), says that "the pool did not save them in time",
exits 74, and has lost the earlier, finished put of that key. A write guard has the same effect.

**Cause**, with lines as in 0.3.0: the flush at exit (src/runtime/api/process_heaps.cpp:68,112) waits for the entry that
its own thread has locked and will never release.

**Fix.** A write pin notes its first change. When `exit` ends a thread's scheduler, the pins of the thread and of all
its tasks that changed nothing are unlocked, so the last flush saves what finished writes left. An unsaved object that
was being changed in place may be half written, and its earlier bytes are gone. The flush then saves all else, names
that cause, and exits with 74 at once.

**Test.** `ExitUnderGuardTest.*`, from callbacks of each container, a group, and nested and waiting tasks.

**Cost.** One more call for each write guard that gives out its bytes.

**Tried and failed.** Nothing.
