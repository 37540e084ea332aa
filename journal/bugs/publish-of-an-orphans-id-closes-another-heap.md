# Publishing an orphan's ID closes another heap

**Found by** an independent, model-run test.

**How it showed.** `heap publish ID` published the heap that had the orphan's name. `heap upgrade` and `verify` exited with 0, having checked nothing of the orphan.

**Cause.** The commands looked the ID up, and then opened by name, or walked an empty list of shards.

**Fix.** Each refuses a disputed or frozen heap. The one function by which a command opens a heap then checks its ID.

**Test.** `PoolRecovery.NoCommandTakesAnOrphansNamesakeForIt`.

**Cost.** None.
