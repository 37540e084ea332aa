# A handover cut a migration, and leaked its objects

**Found by** an independent, model-run test of the library.

**How it showed.** A handover half way through `migrate_root` made it throw `HandedOver`, and over 1,000 objects leaked.

**Cause.** A migration left the gate between its writes.

**Fix.** It is one whole call, so a handover or a close waits for it.

**Test.** `HandoverTraffic.AMigrationEndsFirst`.

**Cost.** A handover can take as long as the migration.

**Tried and failed.** Nothing.
