# Guard accepts a copy that comes as an rvalue

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** A write guard accepts a copied owning field that comes as an rvalue. Only the next flush throws.

**Cause,** from reading: the move assignment does not call check_assignment (include/farheap/detail/ownership.hpp:66).

**Fix.** None yet.

**Test.** `tests/known_bugs/guard-accepts-a-copy-that-comes-as-an-rvalue`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
