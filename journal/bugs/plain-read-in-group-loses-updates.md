# A plain read in a group's body lost updates

**Found by** an independent, model-run test of the client library.

**How it showed.** `group.put(m, k, *m.get(k) + 1)` on four threads gave 94,135 for 200,000 increments.

**Cause.** Only writes asked whether a group was open.

**Fix.** A plain read of an object or a map's key takes part in the group. A count of a map, or a loop over one, throws `UsageError`. [The decision](../reads-in-groups.md) has the options.

**Test.** `ReadInGroupTest.*`.

**Cost.** Each read of a map or pointer tests one flag. In a process that has used a group it also looks for the open group. A read in a body now locks its object.

**Tried and failed.** Nothing.
