# A crashed migration left fields dangling in a second root

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** A migration stored the old root's owning fields in a second root, crashed once and was run again. All 100 objects
were then freed, though the second root owned them.

**Cause.** A carried copy was noted only in a temporary list, so the crash left two saved owners and no mark. The second run
found each field in place, did not carry it, and let the old root free it.

**Fix.** Whenever a listed object's claim enters a holder that outlasts a crash, by a copy or a move, it gets a mark in the
pool. The mark goes when one of the two owners does. The successor and temporaries need none.

**Test.** `MigrationRouteTest.*`. Its routes through a second root and a new object failed before. The route through a
temporary did not.

**Cost.** One more write for each such copy. After a crash those objects are in doubt, so only `Heap::collect` frees them.

**Tried and failed.** Nothing. Marking every copy was set aside: one crash would leave all of a root's objects in doubt.
