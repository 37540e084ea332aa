# A Codec's exception after a migration's rename emptied the root

**Found by** an independent, model-run test of the client library.

**How it showed.** The old root had owning fields, and its `Codec` threw `std::invalid_argument` for a record that the
migration skipped. `migrate_root` threw that, and the root was empty for good.

**Cause.** Freeing the old root decodes its values, and caught only `farheap::Error`. The exception reached the
migration's undo, which freed the successor, although that had the root's name by then.

**Fix.** Nothing throws after the rename. Whatever a `Codec` throws while a root or a temporary is freed, the container
goes, the objects that were not reached stay, and the next flush throws `Error` once. A removal that an outage cuts
short is now reported in the same way.

**Test.** `FreeingCodecTest.AMigrationThatSkipsTheRecordKeepsItsSuccessor` and `ARootIsRemoved`, and
`FreeingInOutage.ARemovedRootIsFreedAfterwards`.

**Cost.** None.

**Tried and failed.** Nothing.
