# Ctrl-C leaves a frame refusing every append

**Found by** an independent, model-run test of the Python package's fixes.

**How it showed.** After Ctrl-C at the end of an append from an iterator, each later append to that frame raised `UsageError`.

**Cause.** d3e67d8e marks a frame while its append waits for the iterator. Python could raise inside the `finally` that removed the mark.

**Fix.** The mark is the append itself, which knows whether it is still open. One that is left behind refuses nothing. Reordering the `finally` would only have narrowed the window.

**Test.** `test_ctrl_c_at_any_point_of_an_append_leaves_the_frame_usable` in tests/python/test_process.py raises at each instruction in turn.

**Cost.** None.
