# Assigning a large struct exceeds the budget

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** `m[k] = x` of a struct with an 18 MiB string throws `BudgetExceeded` under a budget of 32 MiB. `put` works.

**Cause.** Every `=` that is not trivial was taken for the program's own, and ran inside an update, which needs room for both values.

**Fix.** An aggregate that declares an `=` loses its move constructor. So one that moves without throwing, and copies only with it, has the implicit `=`. If its parts do too, it is stored directly.

**Test.** `LargeValuesTest.AnAssignmentNeedsRoomForOneValue`. The table's `Named` shows that a program's own `=` still runs.

**Cost.** A type with its own `=` still needs room for both.

**Tried and failed.** Nothing.
