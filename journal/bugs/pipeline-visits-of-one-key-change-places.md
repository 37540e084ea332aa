# Pipeline visits of one key change places

**Found by** the model that put a loop's writes in order.

**How it showed.** A pipeline's update of a key can take effect after the same thread's later `loop.put` of it.

**Cause.** A visit whose object is remote is put off, or becomes a task (src/runtime/pipeline/errands.cpp, stragglers.cpp), and a later visit or put that finds the object local overtakes it.

**Fix.** `KeyLines` keeps a line for each key in progress. Reads that follow one another run together. A loop's pipelines and writes share one set of lines, which replaces the loop's own.

**Test.** `KeyOrderTest`.

**Cost.** Two lookups in a small table for each visit, and a turn for each update of a hot key. On one thread, with local and skewed keys, a visit took 170 to 240 ns, against 100 to 120: two runs of each, lightly optimised, on a busy machine.

**Tried and failed.** Lines by hash would be cheaper, but a local key could then wait behind a remote one in an outage. That was not built. [key-order.md](../key-order.md) has what replaced this fix.
