# Large struct overflows the stack

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A large struct overflows the stack inside the library's calls.

**Cause.** `root`, `make`, each `update` and a map's iterator put whole values on the stack, some twice.

**Fix.** Their working copy is allocated if it has over 4 KiB.

**Test.** `LargeValuesTest.ACallThatReturnsNoValuePutsNoneOnTheStack`.

**Cost.** An allocation for each such call. Not measured. A call that returns a value, as `get` and `[]` do, still needs the stack for it. So does one on a large struct that has owning fields or is stored part by part.

**Tried and failed.** Nothing.
