# A generator that changes its frame hangs the append

**Found by** an independent, model-run test of the Python package.

**How it showed.** On the main thread, a drop or an append inside an append's generator waited for ever.

**Cause.** The inner call moved to another thread, so the frame's turn did not see that its holder was asking.

**Fix.** Each thread knows which frames are waiting for its iterator, and refuses to change those before any call moves. See [Python's calls](../python-calls.md).

**Test.** `test_an_iterator_cannot_change_its_own_frame`.

**Cost.** None.
