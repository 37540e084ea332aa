# A loop in a group deadlocked with a rearrangement

**Found by** an independent, model-run test of the fix that keeps loops apart from sorts.

**How it showed.** A body looped over a vector while another thread sorted it by a map that the body had read. Both stood for the timeout.

**Cause.** The loop waited for the sort with the group's objects held.

**Fix.** It steps out of the group for that wait. A loop under the program's own write guard can still wait so, as any two locks can.

**Test.** `PassBesideSortTest.LetsGoOfItsGroupsObjectsWhileItWaits`.

**Cost.** The body may start again.

**Tried and failed.** Nothing.
