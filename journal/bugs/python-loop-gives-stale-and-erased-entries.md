# A loop in Python gives stale and erased entries

**Found by** an independent, model-run test of the Python package.

**How it showed.** A loop that moved money between accounts changed the total, and one that deleted keys still met them.

**Cause.** The loop copied 256 KiB of entries ahead, and never looked again.

**Fix.** Each write marks its key in the open loops of its root, which read a marked entry again. See [Python's calls](../python-calls.md).

**Test.** `test_a_loop_sees_its_own_writes`.

**Cost.** A native call for each entry, and 64 KiB for each open loop.
