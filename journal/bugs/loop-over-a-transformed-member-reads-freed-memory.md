# Loop over a transformed member reads freed memory

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** A loop of `string_view` over `views::transform(&User::name)` of a `Vector` reads freed memory.

**Cause,** from reading. CopyOfResult (include/farheap/detail/element_results.hpp) returns a bare constant string, which ends before the body.

**Fix.** None yet. One to try: Return IteratorCopy of the field, so that a string or collection comes as a CopiedRange.

**Test.** `tests/known_bugs/loop-over-a-transformed-member-reads-freed-memory`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
