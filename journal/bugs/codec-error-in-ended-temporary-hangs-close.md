# A Codec's exception in an ended temporary hung the heap's destructor

**Found by** an independent, model-run test of the client library.

**How it showed.** A temporary with owning fields ended, and its `Codec` threw for one record. The heap's destructor
never returned.

**Cause.** The recycler and `Catalog::spawn_chore` caught only `farheap::Error`, so the chore was never counted off.

**Fix.** Both catch everything. The temporary is emptied all the same, and the next flush reports the objects that stay.

**Test.** `FreeingCodecTest.ATemporaryEnds`.

**Cost.** None.

**Tried and failed.** Nothing.
