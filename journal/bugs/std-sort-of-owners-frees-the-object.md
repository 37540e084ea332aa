# `std::sort` of owning elements frees an object

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A program sorts two flushed elements outside `rearrange`, which is misuse, but compiles. One owns an object, and the other's field is empty. The sort throws `UsageError`, but the object is already freed and its element is gone. A hand-written swap does the same. 0.3.0 has the bug too.

**Cause.** From the code: the check in `ElementRef::store` sees only a move out of the same stand-in, and each `*it` makes a new one. So the neighbour is stored over the owner, and only storing the owner again throws.

**Fix.** None. No fix has been tried.

**Test.** `tests/known_bugs/std-sort-of-owners-frees-the-object`, which is expected to fail.
