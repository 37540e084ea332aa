# Update of many owning fields outgrows cap and kills

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** An `update` of a value with 750,000 owning fields passes a cap of 128 MiB, and the program is killed.

**Promises.** A budget from the cgroup keeps the program under its limit, and a value that is too large throws BudgetExceeded
(CORE-27; docs/reference/library.md). docs/reference/owning-pointers.md admits 50 to 150 B for each field, but no kill. No fault.
A program with a limit of 128 MiB, and the default budget, updates one value of 12 MB: a vector of 750,000 UniqueFields.
The kernel kills it. The manual allows values of 64 MiB.

**Cause.** Each field of the working copy gets an entry in a table (enter_local_field in
src/containers/ownership/local_claims.cpp) and a LocalClaim (OpenValue::lend), which the budget neither counts nor refuses.
Shows every time. The control's fields are plain Ptrs, of the same size.

**A fix to try.** Charge the table to the budget, and throw BudgetExceeded before the copy is made.

**Fix.** None yet.

**Test.** `tests/known_bugs/update-of-many-owning-fields-outgrows-cap-and-kills`, which is expected to fail.
