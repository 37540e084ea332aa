# A forked child hung on an inherited write guard

**Found by** an independent, model-run test of the clients.

**How it showed.** The child reads 8 KB through an inherited write guard while another of the parent's threads writes, and hangs.

**Cause.** [The undo for the exit](exit-under-guard-on-large-value-loses-put.md) found no room for a copy in the child, and so saved the value
into the parent's outbox, whose lock a thread that the child lacks was holding. No release had this.

**Fix.** A child neither keeps nor restores an old value.

**Test.** `ForkTest.AnInheritedWriteGuardOnALargeValueSavesNothing`.

**Cost.** None.

**Tried and failed.** Nothing.
