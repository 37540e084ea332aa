# Guard accepts a copy that comes as an rvalue

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** A write guard accepts a copied owning field that comes as an rvalue. Only the next flush throws.

**Cause,** from reading: the move assignment does not call check_assignment (include/farheap/detail/ownership.hpp:66).

**Fix.** None yet.

**Test.** `tests/known_bugs/guard-accepts-a-copy-that-comes-as-an-rvalue`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** The move assignment was made to check and throw, as the copy assignment does. That takes its `noexcept`, which is how
[the library tells](../fields-that-move.md#stored-bytes) that a struct has no assignment of its own, and so is stored as its bytes. The other sign, that `=` works in a constant expression, has false alarms.
Of 24 structs with a field, Clang 19 then stored 2 in another form, the newest GCC 4 and GCC 12 5: those with a constructor, a `mutable` member or a large array.
Their stored roots would no longer open, which is worse than a late error that loses nothing. It was undone.

**Ruled out,** on paper. The guard's destructor could throw, but one that lies in a standard container would then end the process.
