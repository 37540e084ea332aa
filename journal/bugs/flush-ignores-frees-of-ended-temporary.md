# A flush did not wait for the frees of a temporary that had ended

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** After the temporary had ended and a flush had returned, thousands of its objects existed and were listed. `exists()`
said true, and a read then threw `NotFound`.

**Cause.** The calls that wait for pending frees did not know of the temporaries that were still to be emptied.

**Fix.** A temporary with owning values counts among the pending frees until it has given them up.

**Test.** `MigrationClaimsTest.TheObjectsOfATemporaryThatHasEndedAreGone`.

**Cost.** `flush()`, `exists()`, `owners()` and `for_each_object` wait for such a temporary.

**Tried and failed.** Nothing.
