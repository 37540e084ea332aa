# A migration refused fields whose objects are in another heap

**Found by** an independent, model-run test of the client library.

**How it showed.** Every `migrate_root` that carried such a field over threw `UsageError`.

**Cause.** A copy was accepted only if its object's heap was migrating.

**Fix.** The first such copy makes the object's heap take part until the migration ends.

**Test.** `OtherHeapTest.AMigrationCarriesTheirFieldsOver`.

**Cost.** None.
