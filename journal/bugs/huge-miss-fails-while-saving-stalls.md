# Huge miss fails while saving stalls

**Found by** the model that fixed [the same for smaller values](large-miss-fails-while-saving-stalls.md).

**How it showed.** One server of two dies, and the program's writes fill its budget of 64 MiB. A saved value of 16 MiB
then cannot be read until saving resumes: `get()` throws `Unavailable` at the timeout. Nothing is lost.

**Cause.** Unsaved objects cannot be dropped. A miss and its two buffers may pass the budget by an eighth, or 4 MiB,
since more could kill a process at its limit.

**Fix.** None yet. It needs a bound on the dirty share of the budget, which follows the heap's largest value. A heap
does not record that.

**Test.** `tests/known_bugs/huge-miss-fails-while-saving-stalls`, which is expected to fail.
