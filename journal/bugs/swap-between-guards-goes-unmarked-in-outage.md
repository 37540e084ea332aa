# A swap between two write guards went unmarked in an outage

**Found by** a model's reading of the ownership code, and then shown by a test.

**How it showed.** With the pool out of reach, `std::swap` of two guarded fields waited for the timeout and wrote no
marks. A crash with only one of the values saved would then leave two owners of one object, of which either could free it.

**Cause.** The first mark of an opening read the old marks from the pool, and a guard ignores a failure as it ends.

**Fix.** Marking reads nothing, and a guard's marks need no credit. See
[guard-nulls-assigned-field-in-outage](guard-nulls-assigned-field-in-outage.md).

**Test.** `PausedOwners.ASwapBetweenGuardsIsMarkedWithoutThePool`. It checks the marks, and does not stage the crash.

**Cost.** None.

**Tried and failed.** Nothing.
