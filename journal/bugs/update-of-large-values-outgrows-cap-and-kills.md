# An update of large values outgrows the cap

**Found by** an independent, model-run test of the Python package.

**How it showed.** `update` from a generator of 100 KB values was killed at 384 MiB, on a budget of 32.

**Cause.** A batch had 4,096 items whatever their size, and was then copied.

**Fix.** A batch also ends at 1 MiB, and is encoded once. The script's whole process now takes 166 MiB. `get_many` frees its copies as it decodes them.

**Test.** `test_large_values_do_not_wait_for_a_full_batch`.

**Cost.** None.
