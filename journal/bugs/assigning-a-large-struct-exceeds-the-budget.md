# Assigning a large struct exceeds the budget

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** `m[k] = x` of a struct with an 18 MiB string throws `BudgetExceeded` under a budget of 32 MiB. `put` works.

**Cause,** from reading. assign_element (include/farheap/detail/element_writes.hpp) takes every `=` that is not trivial for the program's own, and runs it inside an update, which needs room for both values.

**Fix.** None yet. One to try: Store directly if T is an aggregate whose parts all keep nothing, as far as that can be told.

**Test.** `tests/known_bugs/assigning-a-large-struct-exceeds-the-budget`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
