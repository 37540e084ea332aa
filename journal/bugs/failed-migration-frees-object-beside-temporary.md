# A failed migration freed an object of the old root

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** A migration staged its copies in a temporary and threw. With no fault, a flushed object of the old root was freed.

**Cause.** The temporary's values were dropped in the background while the migration ended. A claim found its object not yet in
doubt, waited for the list, and then found no list.

**Fix.** A free asks about doubt again as its last step ([the same rule](guarded-copy-dangles-beside-background-free.md)). A
migration also waits for such frees before it ends, so that they leave no doubt.

**Test.** `MigrationClaimsTest.AFailureBesideALargeTemporaryLeavesTheOldRootItsObjects`.

**Cost.** `migrate_root` returns only when its temporaries have given up their objects.

**Tried and failed.** Nothing.
