# `std::sort` of owning elements frees an object

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A program sorts two flushed elements outside `rearrange`, which is misuse, but compiles. One owns an object, and the other's field is empty. The sort throws `UsageError`, but the object is already freed and its element is gone. A hand-written swap does the same. 0.3.0 has the bug too.

**Cause.** From the code: the check in `ElementRef::store` sees only a move out of the same stand-in, and each `*it` makes a new one. So the neighbour is stored over the owner, and only storing the owner again throws.

**Fix.** Outside `rearrange`, assigning one element to another throws `UsageError` if that would free something. The algorithms that
shift elements overwrite the one that they hold in just that way. Over 150 random vectors each, `sort`, `partial_sort`, `nth_element`,
`make_heap` and a hand-written swap freed nothing. [Those with a buffer](stable-partition-of-owners-frees-the-object.md) still can.

**Test.** `ElementRefTest.AssigningOneElementToAnotherFreesNothing`.

**Cost.** `v[i] = v[j]` and `std::remove_if` worked on owners so long as every element that moved owned nothing. They now throw as well.
An algorithm that throws can still leave an element that owns nothing doubled, and another gone.

**Tried and failed.** Nothing.
