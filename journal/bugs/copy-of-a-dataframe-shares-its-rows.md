# A copy of a dataframe shares its rows

**Found by** the model that made [the other containers move-only](../handles.md).

**How it showed.** `auto backup = trips; backup.drop_rows_before(n);` dropped the rows of `trips`.

**Cause.** A `DataFrame` is a handle, and could be copied.

**Fix.** It only moves, and has `share()`, as the others do. A `FrameView`, which cannot write, still copies.

**Test.** `HandlesTest.ARootCannotTakeAnothersPlace`.

**Cost.** A program that copies a frame needs a reference, `share()` or `collect()`. No example did.

**Tried and failed.** Nothing.
