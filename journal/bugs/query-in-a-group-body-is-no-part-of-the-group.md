# A query in a group's body was no part of the group

**Found by** an independent, model-run test of the library.

**How it showed.** Two groups each summed a map, and both booked the last seat.

**Cause.** Queries and agents read past the group.

**Fix.** They throw `UsageError` there, as counts and loops do.

**Test.** `ReadInGroupTest.AReadOfAWholeMapIsRefused`.

**Cost.** Such a query must move before the group.

**Tried and failed.** Nothing.
