# A clone failed after it had its name

**How it shows.** A program that waits for a clone opens it with `take_over` as soon as it exists. `Heap::clone` throws `Fenced`, which promises that nothing is left, though the clone is whole. An import did the same.

**Cause.** The builder closes the heap after naming it, and passed on what that threw.

**Fix.** Everything is saved before the naming, so nothing after it counts as a failure.

**Test.** `Clone.SucceedsThoughAProgramTakesItOverAsSoonAsItHasItsName`
